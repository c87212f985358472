"""Memoized results across scripts, installed packages, worker pools and notebooks."""

import os
import subprocess
import sys

import pytest

HEADER = "import stripecache\ncache = stripecache.Client(timeout=60)\n"
JOB = f"""{HEADER}
import abc, dataclasses, enum, logging, typing, uuid
import numpy as np
import pandas as pd

logger = logging.getLogger("job")
REGIONS = {{"north", "south", "east"}}
RATES = pd.DataFrame({{"region": ["north", "west"], "rate": [2.0, 3.0]}})
WEIGHTS = np.ones(200_000)  # Large enough for joblib to pass it as a memmap.

class Unit(enum.Enum):
    EURO = 1

class Bounds(typing.NamedTuple):
    low: int = 0

class Model(abc.ABC):
    @abc.abstractmethod
    def predict(self): ...

@dataclasses.dataclass(frozen=True)
class Linear(Model):
    slope: int
    unit: Unit = Unit.EURO
    bounds: Bounds | None = dataclasses.field(default_factory=Bounds)

    def predict(self):
        return self.slope * np.sum(WEIGHTS) * RATES[RATES.region.isin(REGIONS)].rate.sum()

    @cache.memoize
    def make_token(self):
        return uuid.uuid4().hex

@cache.memoize(ttl=3600)
def run_job(model):
    logger.info("running")
    return f"{{model.predict()}} {{model.make_token()}} {{uuid.uuid4()}}"
"""


@pytest.fixture
def run_script(shared_cluster, tmp_path):
    def run_source(source, *arguments):
        (tmp_path / "script.py").write_text(source)
        environment = os.environ | {"STRIPECACHE_ADDRESS": shared_cluster.address}
        environment["PYTHONPATH"] += f":{tmp_path / 'site-packages'}"
        command = [sys.executable, "-B", "script.py", *arguments]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True).strip()

    return run_source


POOL_STATEMENTS = {
    "multiprocessing": "with library.get_context('spawn').Pool(1) as pool: "
    "print(pool.apply(run_job, [Linear(2)]))",
    "joblib": "print(*library.Parallel(2)([library.delayed(run_job)(Linear(2))]))",
    "dask": "print(library.delayed(run_job)(Linear(2)).compute(scheduler='processes', "
    "num_workers=1))",
    "distributed": "with library.Client(n_workers=1, host='127.0.0.1', dashboard_address=None) "
    "as pool: print(pool.submit(run_job, Linear(2)).result())",
}


@pytest.mark.parametrize("library", POOL_STATEMENTS)
def test_workers_share_results_with_their_parent(run_script, library):
    pytest.importorskip(library)
    parent_result, worker_result = run_script(
        f"{JOB}\nif __name__ == '__main__':\n import {library} as library\n"
        f" print(run_job(Linear(2)))\n {POOL_STATEMENTS[library]}"
    ).splitlines()
    assert parent_result == worker_result and parent_result.startswith("800000.0 ")


def make_notebook(*cells):
    return f"""
import os
os.environ["IPYTHONDIR"] = "ipython"
from IPython import InteractiveShell
for cell in {cells!r}:
    InteractiveShell.instance().run_cell(cell).raise_error()
"""


def test_notebook_shares_results_with_a_script(run_script):
    pytest.importorskip("IPython")
    call = "print(run_job(Linear(3)))"
    assert run_script(make_notebook("unused = 1", JOB, call)) == run_script(JOB + call)


def test_autoreload_returns_the_result_of_the_new_code(run_script, tmp_path):
    pytest.importorskip("IPython")
    (tmp_path / "rates.py").write_text("def get_rate(): return 2")
    os.utime(tmp_path / "rates.py", (1, 1))
    notebook = make_notebook(
        "%load_ext autoreload\n%autoreload 2",
        f"{HEADER}import pathlib, rates\nget_rate = cache.memoize(rates.get_rate)",
        "print(get_rate())",
        "size = pathlib.Path('rates.py').write_text('def get_rate(factor=10): return 3 * factor')",
        "print(get_rate())",
    )
    assert run_script(notebook).split() == ["2", "30"]


def test_key_follows_the_loaded_code_and_not_its_file(run_script, tmp_path):
    (tmp_path / "prices.py").write_text("def get_price(): return 2")
    edit = "open('prices.py', 'w').write('def get_price(): return 3')"
    script = f"{HEADER}import prices\n{edit}\nprint(cache.memoize(prices.get_price)())"
    assert [run_script(script), run_script(script)] == ["2", "3"]


def install_package(directory, version, source, is_editable=False):
    root = directory / "site-packages"
    metadata = root / "company_tariffs.dist-info"
    metadata.mkdir(parents=True, exist_ok=True)
    (metadata / "METADATA").write_text(f"Name: company-tariffs\nVersion: {version}\n")
    (metadata / "RECORD").write_text("editable.pth,,\n" if is_editable else "tariffs.py,,\n")
    ((directory if is_editable else root) / "tariffs.py").write_text(source)
    return metadata


KEY_SCRIPTS = [
    f"{HEADER}{source}\nprint(cache.memoize(get_price).get_key())"
    for source in (
        "import tariffs\ndef get_price(): return tariffs.get_rate()",
        "from tariffs import get_rate\ndef get_price(): return get_rate()",
        "def get_price():\n import tariffs\n return tariffs.get_rate()",
    )
]


@pytest.mark.parametrize("script", KEY_SCRIPTS, ids=["module", "function", "local_import"])
def test_installed_package_is_identified_by_its_version(run_script, tmp_path, script):
    keys = []
    for version in "1.0", "1.0", "1.1":
        install_package(tmp_path, version, "rates = iter([1])\ndef get_rate(): return next(rates)")
        keys.append(run_script(script))
    assert keys[0] == keys[1] != keys[2]


@pytest.mark.parametrize("script", KEY_SCRIPTS, ids=["module", "function", "local_import"])
def test_editable_package_is_identified_by_its_code(run_script, tmp_path, script):
    keys = []
    for rate in 1, 1, 2:
        install_package(tmp_path, "1.0", f"def get_rate(): return {rate}", is_editable=True)
        keys.append(run_script(script))
    assert keys[0] == keys[1] != keys[2]


def test_reinstallation_from_edited_source_changes_the_key(run_script, tmp_path):
    keys = set()
    for rate in 1, 2:
        metadata = install_package(tmp_path, "1.0", f"def get_rate(): return {rate}")
        (metadata / "direct_url.json").write_text("{}")
        (metadata / "RECORD").write_text(f"tariffs.py,sha256={rate},24\n")
        keys.add(run_script(KEY_SCRIPTS[0]))
    assert len(keys) == 2


def test_process_that_outlives_an_upgrade_does_not_use_the_new_key(run_script, tmp_path):
    metadata = install_package(tmp_path, "1.0", "def get_rate(): return 1")
    upgrade = (
        f"import pathlib, tariffs, time\ntime.sleep(0.05)  # Exceeds the resolution of mtime.\n"
        f"path = pathlib.Path({str(metadata)!r}, 'METADATA')\ntext = path.read_text()\n"
        "path.unlink()\npath.write_text(text.replace('1.0', '1.1'))\n"
    )
    assert run_script(upgrade + KEY_SCRIPTS[0]) != run_script(KEY_SCRIPTS[0])


def test_installed_application_is_keyed_on_its_variables(run_script, tmp_path):
    source = "import sys\nCUSTOMER = sys.argv[1]\nget_customer = lambda: CUSTOMER\n"
    source += f"{HEADER}@cache.memoize\ndef load_rows(): return get_customer()"
    install_package(tmp_path, "1.0", source)
    script = "import tariffs\nprint(tariffs.load_rows())"
    assert [run_script(script, customer) for customer in "AB"] == ["A", "B"]


@pytest.mark.parametrize(
    "source",
    [
        "import tariffs\ndef load_rows(): return tariffs.CUSTOMER",
        "from tariffs import Settings\ndef load_rows(): return Settings.customer",
        "def load_rows():\n from tariffs import CUSTOMER\n return CUSTOMER",
    ],
    ids=["module", "class", "local_import"],
)
def test_variable_of_an_installed_package_counts(run_script, tmp_path, source):
    settings = "import sys\nCUSTOMER = sys.argv[1]\nclass Settings: customer = CUSTOMER"
    install_package(tmp_path, "1.0", settings)
    script = f"{HEADER}{source}\nprint(cache.memoize(load_rows)())"
    assert [run_script(script, customer) for customer in "AB"] == ["A", "B"]
