"""Where a client's token lets memoize read and store results."""

import dataclasses
import time
import weakref

from stripecache._calls.arguments import decode_key
from stripecache._calls.client_base import ClientBase
from stripecache._concurrency.blocking import StepRunner
from stripecache._errors import UnavailableError

DEFAULT_PREFIX = "memoize/"
# The token file can get another token.
MAX_SCOPE_AGE_SECONDS = 60


@dataclasses.dataclass(frozen=True)
class TokenScope:
    read_prefixes: tuple[str, ...] = ()
    write_prefixes: tuple[str, ...] = ("",)

    def can_write(self, key: str) -> bool:
        return key.startswith(self.write_prefixes)

    def choose_prefix(self) -> str:
        """A team's tokens that write and those that only read get the same prefix."""
        prefixes = self.write_prefixes or self.read_prefixes
        if not prefixes or DEFAULT_PREFIX.startswith(prefixes):
            return DEFAULT_PREFIX
        return prefixes[0] + DEFAULT_PREFIX


UNLIMITED_SCOPE = TokenScope()

# Each scope has the time of its request.
scopes_by_client = weakref.WeakKeyDictionary[ClientBase, tuple[TokenScope, float]]()


async def fetch_token_scope(client: ClientBase, runner: StepRunner) -> TokenScope:
    """Raises UnavailableError only if the cluster has never described the token."""
    if not client._token_file:
        return UNLIMITED_SCOPE
    scope, request_time = scopes_by_client.get(client, (None, 0.0))
    now = time.monotonic()
    if scope and now - request_time < MAX_SCOPE_AGE_SECONDS:
        return scope
    native_client = client._get_native()
    if scope:  # Concurrent calls use it meanwhile.
        scopes_by_client[client] = scope, now
    try:
        reads, writes = await runner._call_method(native_client, "describe_token")
        scope = TokenScope(tuple(map(decode_key, reads)), tuple(map(decode_key, writes)))
    except ValueError:  # Nodes of release 0.3.1 lack the request, and have no named tokens.
        scope = UNLIMITED_SCOPE
    except UnavailableError:
        if not scope:
            raise
    scopes_by_client[client] = scope, now
    return scope
