"""Generated programs and inputs: equal keys mean equal results, and equal programs share keys."""

import ast
import collections
import copy
import dataclasses
import datetime
import decimal
import gc
import os
import subprocess
import sys
import weakref
from random import Random

import pytest

import stripecache
from stripecache._memoize.hashing.content_hash import compute_digest

# Keys are computed without a cluster.
CACHE = stripecache.Client("127.0.0.1:1")

HEADER = """
import argparse, collections, contextlib, contextvars, dataclasses, enum, functools, logging
import operator, os, re, sys, threading, types, typing
def make_module(name, source):
    module = sys.modules[name] = types.ModuleType(name)
    exec(source, vars(module))
    return module
def decorate(function):
    return functools.wraps(function)(lambda *arguments: function(*arguments))
"""

# Each defines get_N(), whose result depends on VALUE, which is 1 or 2. N is replaced by an index.
DEFINITIONS = [
    "def get_N(): return VALUE",
    "def get_N(): return (0, 1, 1.0)[VALUE]",
    "def get_N(): return [x in {0, VALUE, 'a', 'b'} for x in range(3)]",
    "def get_N(x=VALUE): return x",
    "def get_N(*, x=[VALUE]): return x",
    "def get_N():\n try: return 1 // (VALUE - 1)\n except ZeroDivisionError: return 0",
    "x_N = VALUE\ndef get_N(): return x_N",
    "def get_N(): return [(lambda: x_N)() for _ in 'a']\nx_N = VALUE",
    "x_N = VALUE\ndef get_N():\n class Local: x = x_N\n return Local.x",
    "x_N = VALUE\ndef get_N(): return next(x_N for _ in 'a')",
    "x_N = (0, 0.0, -0.0)[VALUE]\ndef get_N(): return f'{x_N}'",
    "x_N = (0, 1, True)[VALUE]\ndef get_N(): return x_N",
    "x_N = (0, min, max)[VALUE]\ndef get_N(): return x_N(1, 2)",
    "x_N = dict.fromkeys('aba'[VALUE - 1:])\ndef get_N(): return list(x_N)",
    "x_N = [{'a': i * VALUE} for i in range(99)]\ndef get_N(): return x_N[-1]",
    "x_N = []\ny_N = (0, x_N, [])[VALUE]\ndef get_N(): return x_N is y_N",
    "x_N = object()\ny_N = (0, x_N, object())[VALUE]\ndef get_N(): return x_N is y_N",
    "x_N = [VALUE]\ndef get_N():\n x_N.extend(())\n return x_N[0]",
    "x_N = VALUE\ndef get_N():\n global x_N\n x_N += 0\n return x_N",
    "x_N = {0: VALUE}\ndef get_N():\n x_N[0] += 0\n return x_N[0]",
    "x_N = {0: VALUE}\ndef get_N():\n x_N[1] = 0\n return x_N[0]",
    "x_N = [VALUE]\ndef get_N():\n y = {}\n y[0] = x_N\n y[0] += x_N\n return y",
    "x_N = [VALUE]\ndef get_N():\n y = [{}]\n y[len('')][0] = x_N\n return y",
    "x_N = VALUE\ndef get_N():\n global x_N\n x_N = x_N + 0 * (y := x_N)\n return y",
    "get_N = {0: VALUE}.copy",
    "get_N = functools.partial(operator.mul, VALUE, 3)",
    "get_N = functools.partial(re.compile('a' * VALUE).findall, 'aa')",
    "get_N = (lambda x: lambda: x)(VALUE)",
    "get_N = (lambda x: lambda: [[x for _ in 'a'] for _ in 'a'])(VALUE)",
    "get_N = (lambda x: lambda: ([x for x in 'a'], x))(VALUE)",
    "def make_N():\n def get(): return x\n x = VALUE\n return get\nget_N = make_N()",
    "def make_N(x):\n def get():\n  class Local: y = x\n  return Local.y\n return get\n"
    "get_N = make_N(VALUE)",
    "get_N = (lambda x: lambda: (x.a, locals()['x'].b))(argparse.Namespace(a=0, b=VALUE))",
    "x_N = types.SimpleNamespace(a=argparse.Namespace(b=VALUE))\ndef get_N(): return x_N.a.b",
    "x_N = argparse.Namespace(**dict.fromkeys('aba'[VALUE - 1:]))\ndef get_N(): return vars(x_N)",
    "x_N = collections.defaultdict(lambda: VALUE)\ndef get_N(): return x_N.copy()[0]",
    "x_N = contextvars.ContextVar('x')\nx_N.set(VALUE)\ndef get_N(): return x_N.get()",
    "x_N = threading.local()\nx_N.a = VALUE\ndef get_N(): return x_N.a",
    "def get_N(): return get_N.x\nget_N.x = VALUE",
    "def get_N(): return 0\nget_N.__code__ = (lambda: VALUE).__code__",
    "def f_N(x: 'VALUE'): pass\ndef get_N(): return f_N.__annotations__",
    "@decorate\ndef get_N(): return VALUE",
    "@decorate\n@functools.lru_cache\ndef get_N(): return VALUE",
    "@cache.memoize\ndef f_N(): return VALUE\ndef get_N(): return f_N.__wrapped__()",
    "@contextlib.contextmanager\ndef f_N(): yield VALUE\ndef get_N():\n with f_N() as x: return x",
    "@functools.singledispatch\ndef f_N(x): pass\nf_N.register(int, lambda x: VALUE)\n"
    "def get_N(): return f_N(0)",
    "class C_N: x = VALUE\ndef get_N(): return C_N.x",
    "class C_N:\n def __call__(self): return VALUE\nget_N = C_N()",
    "class C_N:\n @property\n def x(self): return VALUE\nx_N = C_N()\nvars(x_N)['x'] = 0\n"
    "def get_N(): return x_N.x",
    "class C_N:\n @staticmethod\n def get(): return VALUE\ndef get_N(): return C_N.get()",
    "class C_N:\n x = VALUE\n @classmethod\n def get(cls): return cls.x\nget_N = C_N.get",
    "class B_N:\n def get(self): return VALUE\n"
    "class C_N(B_N):\n def get(self): return super().get()\nget_N = C_N().get",
    "class M_N(type): x = VALUE\nclass C_N(metaclass=M_N): pass\ndef get_N(): return C_N.x",
    "class B_N: pass\nclass C_N(B_N): x = VALUE\ndef get_N(): return B_N.__subclasses__()[0].x",
    "class C_N: __slots__ = ['x']\nx_N = C_N()\nx_N.x = VALUE\ndef get_N(): return x_N.x",
    "class C_N:\n def __getstate__(self): pass\n def get(self): return self.x\n"
    "x_N = C_N()\nx_N.x = VALUE\nget_N = x_N.get",
    "class C_N(dict): __getattr__ = dict.__getitem__\nx_N = C_N(a=VALUE)\n"
    "def get_N(): return x_N.a",
    "class C_N(int): pass\nx_N = C_N(VALUE)\ndef get_N(): return x_N",
    "C_N = type('C', (), dict.fromkeys('aba'[VALUE - 1:]))\ndef get_N(): return list(vars(C_N))",
    "class C_N(enum.Enum): A = VALUE\ndef get_N(): return C_N.A.value",
    "class C_N(enum.Enum):\n A = 1\n B = 2\n @classmethod\n"
    " def _missing_(cls, x): return cls(VALUE)\ndef get_N(): return C_N(9)",
    "class C_N(typing.NamedTuple): x: int = VALUE\ndef get_N(): return C_N()",
    "@dataclasses.dataclass\nclass C_N: x: int = dataclasses.field(default_factory=lambda: VALUE)\n"
    "def get_N(): return C_N()",
    "@dataclasses.dataclass(frozen=True)\nclass C_N: x: str\nx_N = {C_N('a'), C_N('VALUE')}\n"
    "def get_N(): return C_N('1') in x_N",
    "m_N = make_module('sample_N', 'x = VALUE')\ndef get_N(): return m_N.x",
    "m_N = make_module('sample_N', 'x = VALUE')\ndef get_N(): return getattr(m_N, 'x')",
    "m_N = make_module('sample_N', 'x = VALUE; f = lambda: x')\ndef get_N(): return m_N.f()",
    "make_module('sample_N', 'x = VALUE')\ndef get_N():\n import sample_N\n return sample_N.x",
    "make_module('sample_N', 'x = VALUE')\ndef get_N(): import sample_N as m; return m.x",
    "make_module('sample_N', 'x = VALUE; y = 0')\n"
    "def get_N(n='x'):\n import sample_N as m\n return m.y, getattr(m, n)",
    "make_module('sample_N', 'w = 0; x = VALUE')\n"
    "def get_N():\n from sample_N import w, x as y\n return (lambda: y)()",
    "make_module('sample_N', '').part = make_module('sample_N.part', 'x = VALUE')\n"
    "def get_N():\n import sample_N.part as m\n return m.x",
    "os.environ['SAMPLE_N'] = 'VALUE'\ndef get_N(): return os.environ.get('SAMPLE_N')",
    "os.environ['SAMPLE_N'] = 'VALUE'\n"
    "def get_N(name='SAMPLE_N'):\n from os import getenv\n return getenv(name)",
    "os.environ['SAMPLE_A_N'] = 'VALUE'\n"
    "def get_N(a='SAMPLE', b='A_N'): return os.environ[f'{a}_{b}']",
    "class C_N: x = VALUE\ndef get_N():\n C_N.x += 0\n return C_N().x",
    "sys.argv = ['job', 'VALUE']\ndef get_N(): return sys.argv[1]",
]

# Each defines call_N(), which reaches TARGET().
CALLERS = [
    "def call_N(): return TARGET()",
    "def call_N(target=TARGET): return target()",
    "call_N = (lambda target: lambda: target())(TARGET)",
    "targets_N = {'a': [TARGET]}\ndef call_N(): return targets_N['a'][0]()",
    "def call_N(depth=2): return call_N(depth - 1) if depth else TARGET()",
    "class Caller_N:\n def run(self): return TARGET()\ncall_N = Caller_N().run",
    "module_N = make_module('sample_caller_N', '')\nmodule_N.run = TARGET\n"
    "def call_N(): return module_N.run()",
]


@pytest.fixture(autouse=True)
def restore_process_state(monkeypatch):
    monkeypatch.setattr(sys, "argv", sys.argv)
    yield
    for mapping, prefix in (sys.modules, "sample_"), (os.environ, "SAMPLE_"):
        for name in [name for name in mapping if name.startswith(prefix)]:
            del mapping[name]


def generate_program(seed, values):
    """The structure depends only on `seed`, so that two programs can differ in one value."""
    random, statements, calls = Random(seed), [], []
    for index, value in enumerate(values):
        definition = random.choice(DEFINITIONS) if index else DEFINITIONS[seed % len(DEFINITIONS)]
        statements.append(definition.replace("_N", f"_{index}").replace("VALUE", str(value)))
        target = f"get_{index}"
        for depth in range(random.randrange(3)):
            caller = random.choice(CALLERS).replace("_N", f"_{index}_{depth}")
            statements.append(caller.replace("TARGET", target))
            target = f"call_{index}_{depth}"
        calls.append(f"{target}()")
    return "\n".join([HEADER, *statements, f"def run_job(): return [{', '.join(calls)}]"])


def run_program(source, file_name="job.py"):
    """Returns the key and the result."""
    namespace = {"__name__": "__main__", "cache": CACHE}
    exec(compile(source, file_name, "exec"), namespace)
    return CACHE.memoize(namespace["run_job"]).get_key(), repr(namespace["run_job"]())


def test_programs_with_equal_keys_have_equal_results():
    results_by_key = {}
    for seed in range(3 * len(DEFINITIONS)):
        results = []
        for values in (1, 1), (2, 1), (1, 2):
            source = generate_program(seed, values)
            key, result = run_program(source)
            assert results_by_key.setdefault(key, result) == result, f"seed {seed}:\n{source}"
            results.append(result)
        assert len(set(results)) > 1, f"seed {seed} does not depend on its values"


def test_equal_programs_have_equal_keys():
    for seed in range(2 * len(DEFINITIONS)):
        source = generate_program(seed, (1, 2))
        moved_source = source.replace("\n", "  # A comment.\n\n")
        assert run_program(source) == run_program(moved_source, "copy.py"), source


def test_key_after_a_redefinition_equals_that_of_a_new_decorator():
    for seed in range(2 * len(DEFINITIONS)):
        namespace = {"__name__": "__main__", "cache": CACHE}
        function = eval("lambda: run_job()", namespace)
        get_key = CACHE.memoize(function).get_key
        for values in (1, 1), (2, 1), (1, 2):
            for statement in ast.parse(generate_program(seed, values)).body:
                exec(ast.unparse(statement), namespace)
                assert get_key() == CACHE.memoize(function).get_key(), ast.unparse(statement)


MUTABLE_PROGRAM = """
RATE, TABLE, TEXT, NOTHING = 1, [1], "a" * 10**5, None
METADATA = {"unit": "s"}
settings = make_module("sample_settings", "limit = 1; extra = 1")
class Color(enum.Enum): RED = 1
class Base: pass
class Other: pass
@dataclasses.dataclass
class Options(Base):
    "Options."
    day: int = dataclasses.field(default=1, metadata=METADATA)
    names = ["a"]
    @property
    def size(self): return 1
def helper(a=1, *, b=1, c=[]): return len(TABLE), RATE, TEXT, NOTHING, undefined, helper.x
helper.x = 1
closure = (lambda x: lambda: x)(1)
dispatch = functools.singledispatch(lambda x: 0)
def run_job():
    from sample_settings import extra
    return helper(), closure(), dispatch(1), Options(), Color.RED, settings.limit, extra
"""
MUTATIONS = [
    *("RATE = 2", "RATE = 1.0", "RATE = [1]", "del RATE", "NOTHING = 0", "undefined = None"),
    *("TABLE.append(2)", "TABLE = [2]", "TABLE = 1", "del TABLE", "TEXT += 'b'", "len = abs"),
    *("settings.limit = 2", "settings.extra = 2", "del settings.limit", "del settings.extra"),
    *("helper.__code__ = (lambda: 0).__code__", "helper.__defaults__ = (2,)", "helper.x = 2"),
    *("helper.__kwdefaults__['b'] = 2", "helper.__kwdefaults__['c'].append(1)", "helper.y = 1"),
    *("helper.__kwdefaults__ = None", "helper.__dict__ = {'x': 1, 'y': 1}", "helper.__doc__ = 'a'"),
    *("helper.__name__ = 'a'", "closure.__closure__[0].cell_contents = 2", "Base.x = 1"),
    *("del closure.__closure__[0].cell_contents", "dispatch.register(int, abs)", "Options.day = 2"),
    *("Options.names.append('b')", "Options.names = []", "del Options.names", "Color.RED.x = 1"),
    *("Options.__bases__ = (Other,)", "Options.__doc__ = 'a'", "Options.__name__ = 'a'"),
    *("Options.__annotations__['day'] = str", "Options.__annotations__ = {}", "METADATA['a'] = 1"),
    *("dataclasses.fields(Options)[0].repr = False", "Options.__dataclass_fields__.clear()"),
    *("Options.size.fget.__code__ = (lambda self: 2).__code__", "Color.RED._value_ = 2"),
]


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_change_between_two_calls_changes_the_key(mutation):
    namespace = {"__name__": "__main__"}
    exec(HEADER + MUTABLE_PROGRAM, namespace)
    get_key = CACHE.memoize(namespace["run_job"]).get_key
    initial_key = get_key()
    assert get_key() == initial_key
    exec(mutation, namespace)
    assert initial_key != get_key() == CACHE.memoize(namespace["run_job"]).get_key()


def test_key_retains_no_data():
    captured, argument = Node([1]), Node([2])
    references = weakref.ref(captured), weakref.ref(argument)
    get_key = CACHE.memoize(lambda function: captured).get_key
    get_key(lambda node=argument: node)
    captured = argument = None
    gc.collect()
    assert [reference() for reference in references] == [None, None]


def test_keys_do_not_depend_on_the_hash_seed():
    script = (
        "from test_python_memoize_properties import *\n"
        "for seed in range(len(DEFINITIONS)): print(run_program(generate_program(seed, [1]))[0])"
    )
    first, second = (
        subprocess.check_output(
            [sys.executable, "-c", script],
            cwd=os.path.dirname(__file__),
            env=os.environ | {"PYTHONHASHSEED": seed},
        ).split()
        for seed in "12"
    )
    assert first == second and len(first) == len(DEFINITIONS)


def generate_expression(random, depth):
    if depth == 0:
        return random.choice(["a", "b", "1", "1.0", "True"])
    form = random.choice(
        [
            *("{} + {}", "{} - {}", "{} < {}", "{} <= {}", "{} and {}", "{} or {}", "not {}"),
            *("{} if {} else {}", "max({}, {})", "min({}, {})", "(lambda a: {})({})"),
            *("[{} for b in [{}]][0]", "({}).real", "({}).conjugate()"),
        ]
    )
    operands = (generate_expression(random, random.randrange(depth)) for _ in range(3))
    return f"({form.format(*operands)})"


def test_function_bodies_with_equal_keys_have_equal_results():
    random, results_by_key, program_count = Random(1), {}, 1000
    for _ in range(program_count):
        source = (
            f"def compute(a, b): return {generate_expression(random, 2)}\n"
            "def run_job(): return [compute(a, b) for a in range(3) for b in range(3)]"
        )
        key, result = run_program(source)
        assert results_by_key.setdefault(key, result) == result, source
    assert 100 < len(results_by_key) < program_count


@dataclasses.dataclass
class Node:
    children: object


SCALARS = [None, 0, 1, 0.0, -0.0, 1.0, False, True, "", "1", b"", b"1", 2**70, 1j, (), range(1)]
SCALARS += [decimal.Decimal("1"), decimal.Decimal("1.0"), datetime.date(2026, 1, 1)]
SCALARS += [datetime.datetime(2026, 1, 1, tzinfo=zone) for zone in (None, datetime.UTC)]


def generate_value(random, depth):
    if depth == 0:
        return random.choice(SCALARS)
    elements = [generate_value(random, random.randrange(depth)) for _ in range(random.randrange(3))]
    if random.random() < 0.2:  # Long containers are hashed in groups.
        elements[:0] = [copy.deepcopy(element) for element in elements[:1] * 64]
    make_container = random.choice([list, tuple, collections.deque, Node, dict])
    if make_container is dict:
        keys = [*random.sample("ab", 2), *range(len(elements))]
        return random.choice([dict, collections.OrderedDict])(zip(keys, elements, strict=False))
    return make_container(elements)


def test_inputs_have_equal_digests_exactly_if_they_are_equal():
    random, texts_by_digest, digests_by_text, value_count = Random(2), {}, {}, 3000
    for _ in range(value_count):
        value = generate_value(random, 2)
        digest, text = compute_digest(value), repr(value)
        assert texts_by_digest.setdefault(digest, text) == text
        assert digests_by_text.setdefault(text, digest) == digest, text
    assert 500 < len(texts_by_digest) < value_count
