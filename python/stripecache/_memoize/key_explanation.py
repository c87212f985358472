"""Divides the tokens of a call's key into named parts."""

import collections
from collections.abc import Iterator
from typing import Any

from stripecache._memoize.call_hasher import CallHasher
from stripecache._memoize.hashing.data_hash import DataHasher, hash_scalars

DIGEST_LENGTH = 16
# A token with one of these tags precedes a named value.
LABEL_TAGS = "environment variable", "option", "patch", "setting", "table"
# These hold positions or digests, which change together with other parts.
DERIVED_TAGS = "definition", "reference", "summary", "variable"
PACKAGE_TAGS = "attribute", "export", "module"


def get_tag(token: Any) -> object:
    return token[0] if type(token) is tuple and token else None


def label_range(tokens: list[Any], start: int, name: str) -> str:
    if start >= 2 and get_tag(tokens[start - 2]) == "argument":
        return f"argument {name}"
    tag = get_tag(tokens[start - 1])
    return name if tag == "setting" else f"{tag if tag in LABEL_TAGS else 'variable'} {name}"


def label_tokens(hasher: DataHasher) -> Iterator[tuple[str, Any]]:
    """A token belongs to its outermost named value, or else to the definition that it follows."""
    tokens: list[Any] = hasher.tokens
    labels = [""] * len(tokens)
    for start, end, name in hasher.named_ranges:  # Inner ones come first.
        labels[start:end] = [label_range(tokens, start, name)] * (end - start)
    default_label = "other"
    for index, (label, token) in enumerate(zip(labels, tokens, strict=False)):
        tag = get_tag(token)
        if tag == "name":
            default_label = f"code {token[1]}.{token[2]}"
        if tag in PACKAGE_TAGS and len(token) > 2:
            yield f"package {token[1].partition(' ')[0]}", token[1]
            token = token[2:]
        is_label = tag in LABEL_TAGS or tag == "argument"
        is_argument_name = index > 0 and get_tag(tokens[index - 1]) == "argument"
        if tag not in DERIVED_TAGS and not is_label and not is_argument_name:
            yield label or default_label, token


def explain_key(hasher: CallHasher) -> dict[str, str]:
    tokens_by_label = collections.defaultdict(list)
    for part in hasher, *hasher.summaries.values():
        for label, token in label_tokens(part):
            tokens_by_label[label].append(token)
    return {
        label: ", ".join(sorted(set(tokens)))
        if label.startswith("package ")
        else hash_scalars(tokens).hex()[:DIGEST_LENGTH]
        for label, tokens in sorted(tokens_by_label.items())
    }
