# Each target installs the Debian 12 packages that it needs, and starts no system service.

BUILD_DIRECTORY ?= build
# A value of -fsanitize, such as address,undefined. Use it with a separate BUILD_DIRECTORY.
SANITIZERS ?=
# Debian's interpreter, which has the python3-* packages below.
PYTHON ?= /usr/bin/python3
# One job for each core, but at most one for each 1.5 GB of available memory.
JOBS ?= $(shell awk -v cores=$$(nproc) \
	'/^MemAvailable/ { jobs = int($$2 / 1500000) + 1; print (jobs < cores ? jobs : cores) }' \
	/proc/meminfo)
# Each integration test runs a whole cluster.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 2 )))
# Without groups, this distribution assigns each test separately, so no long module runs serially.
PYTEST_OPTIONS = --numprocesses $(PYTEST_JOBS) --dist loadgroup --durations 10

BUILD_PACKAGES = g++ cmake ninja-build pkg-config libabsl-dev libcli11-dev libcpp-httplib-dev \
	libfmt-dev libhiredis-dev libisal-dev libspdlog-dev libssl-dev libxxhash-dev nettle-dev \
	nlohmann-json3-dev libevent-dev prometheus-cpp-dev pybind11-dev python3-dev zlib1g-dev \
	libbrotli-dev libbenchmark-dev libgmock-dev libgtest-dev libjemalloc-dev librapidcheck-dev \
	libblosc-dev liblz4-dev libzstd-dev liburing-dev libboost-dev libpugixml-dev
TEST_PACKAGES = dpkg-dev file git iproute2 libsasl2-2 python3-build python3-hiredis \
	python3-numpy python3-pandas python3-pip python3-pytest python3-pytest-xdist python3-redis \
	python3-setuptools python3-venv python3-wheel openssl redis-tools ruby ruby-redis spin \
	strace python3-boto3
LINT_PACKAGES = clang-format clang-tidy git shellcheck

SERVER_DIRECTORY = $(CURDIR)/build-tools/servers
CONDA_DIRECTORY ?= $(CURDIR)/build-tools/conda
# Debian 12 lacks these, or has a much older release.
CONDA_PACKAGES = python=3.11 ruff=0.16 mypy=2.3 pytest numpy=2 pandas=3 pyarrow polars redis-py \
	hiredis valkey-server scipy python-duckdb fsspec dask-core distributed zarr xarray joblib ipython \
	tqdm pydantic pydantic-settings pytest-xdist networkx gevent eventlet
# The oldest supported libraries, except for Debian's pandas 1.5.
OLD_CONDA_DIRECTORY ?= $(CURDIR)/build-tools/conda-old
OLD_CONDA_PACKAGES = python=3.11 pytest numpy=1.26 pandas=2.2 pyarrow=16 polars=1.17 scipy
# The clients of the S3 gateway, and the server with which a test compares it.
S3_CONDA_DIRECTORY ?= $(CURDIR)/build-tools/conda-s3
S3_CONDA_PACKAGES = python=3.11 pytest pytest-xdist boto3 numpy pyarrow polars python-duckdb \
	duckdb-extension-httpfs minio-server r-arrow r-dplyr rclone
KUBERNETES_CONDA_DIRECTORY ?= $(CURDIR)/build-tools/conda-kubernetes
KUBERNETES_CONDA_PACKAGES = etcd kubernetes-helm=4 kubernetes-server=1.34 kubernetes-client=1.34
KUBERNETES_ENVIRONMENT = STRIPECACHE_KUBERNETES_DIRECTORY="$(KUBERNETES_CONDA_DIRECTORY)/bin"
IMAGE ?= stripecache:$(shell sed -n 's/^appVersion: //p' packaging/helm/stripecache/Chart.yaml)

# Release 0.3.1, from which `make test-upgrade` starts.
RELEASED_COMMITS = be5ca7b
WHEEL_PYTHON_VERSIONS ?= 3.11 3.12 3.13 3.14 3.15
WHEEL_INTERPRETERS = $(WHEEL_PYTHON_VERSIONS:%=$(CURDIR)/build-tools/wheels/python-%/bin/python)
WHEEL_TEST_ROOTS = build-tools/roots/bookworm build-tools/roots/trixie

# A shell starts background jobs with SIGINT ignored, but some tests send it.
TEST_ENVIRONMENT = env --default-signal=INT \
	PATH="$$PATH:$(SERVER_DIRECTORY)/usr/bin:$(CONDA_DIRECTORY)/bin" \
	STRIPECACHE_BUILD_DIRECTORY="$(abspath $(BUILD_DIRECTORY))"
list_files = git ls-files -z --cached --others --exclude-standard

.PHONY: build build-all build-released clean conda-tools configure deb demo lint lint-cpp \
	lint-format lint-scripts lint-tools old-conda-tools s3-conda-tools test test-conda \
	test-integration test-s3-clients test-tools test-unit test-upgrade test-built-wheels \
	test-wheels wheels image kubernetes-tools test-chart test-kubernetes

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target product

# Also builds the tests, microbenchmarks and experiments.
build-all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

configure:
	@scripts/install-packages.sh $(BUILD_PACKAGES)
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja --log-level=WARNING \
		-DSTRIPECACHE_SANITIZERS=$(SANITIZERS) -DPython_EXECUTABLE=$(PYTHON)

demo: build
	@$(PYTHON) scripts/demo.py $(BUILD_DIRECTORY)/bin/stripecache

test: test-unit test-integration

test-unit: test-tools build-all
	$(TEST_ENVIRONMENT) ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --timeout 900 \
		--output-on-failure --no-tests=error --progress

test-integration: test-tools build-all
	$(TEST_ENVIRONMENT) $(PYTHON) -m pytest $(PYTEST_OPTIONS)

.PRECIOUS: build-tools/released-%/is-built
build-tools/released-%/is-built:
	mkdir -p $(@D)
	git archive $* | tar --extract --directory $(@D)
	$(MAKE) --directory $(@D) build BUILD_DIRECTORY=build
	touch $@

build-released: $(RELEASED_COMMITS:%=build-tools/released-%/is-built)

test-upgrade: $(RELEASED_COMMITS:%=test-upgrade-from-%)

test-upgrade-from-%: test-tools build build-tools/released-%/is-built
	$(TEST_ENVIRONMENT) STRIPECACHE_RELEASED_BUILD_DIRECTORY="$(CURDIR)/build-tools/released-$*/build" \
		$(PYTHON) -m pytest --numprocesses $(PYTEST_JOBS) tests/integration/test_upgrade.py

test-tools:
	@scripts/install-packages.sh $(BUILD_PACKAGES) $(TEST_PACKAGES)
	@scripts/unpack-servers.sh "$(SERVER_DIRECTORY)"

deb: build
	@scripts/install-packages.sh dpkg-dev file
	cd $(BUILD_DIRECTORY) && cpack

image:
	docker build --file packaging/container/Dockerfile --tag $(IMAGE) .

lint: lint-format lint-scripts lint-cpp

lint-format:
	@scripts/install-packages.sh $(LINT_PACKAGES)
	$(list_files) '*.cc' '*.h' | xargs -0 clang-format --dry-run --Werror

lint-cpp: configure
	@scripts/install-packages.sh $(LINT_PACKAGES)
	$(list_files) '*.cc' | xargs -0 -n 1 -P $(JOBS) clang-tidy -p $(BUILD_DIRECTORY) --quiet \
		--extra-arg=-fno-caret-diagnostics

# The remaining targets require micromamba.
conda-tools:
	@scripts/install-conda-packages.sh "$(CONDA_DIRECTORY)" $(CONDA_PACKAGES)

old-conda-tools:
	@scripts/install-conda-packages.sh "$(OLD_CONDA_DIRECTORY)" $(OLD_CONDA_PACKAGES)

s3-conda-tools:
	@scripts/install-conda-packages.sh "$(S3_CONDA_DIRECTORY)" $(S3_CONDA_PACKAGES)

kubernetes-tools:
	@scripts/install-conda-packages.sh "$(KUBERNETES_CONDA_DIRECTORY)" $(KUBERNETES_CONDA_PACKAGES)

lint-tools: conda-tools
	@scripts/install-packages.sh $(LINT_PACKAGES)

lint-scripts: lint-tools
	"$(CONDA_DIRECTORY)/bin/ruff" check
	"$(CONDA_DIRECTORY)/bin/ruff" format --check
	$(list_files) '*.py' '*.pyi' ':!:tests/*' ':!:*/tests/*' | xargs -0 "$(CONDA_DIRECTORY)/bin/mypy"
	$(list_files) '*.sh' .ci/run packaging/debian | xargs -0 shellcheck

# Runs the Python and gateway tests with pyarrow, Polars and the current pandas and redis-py.
# Stored objects also pass between those versions, older ones and Debian's.
test-conda: conda-tools old-conda-tools test-tools build test-s3-clients
	$(TEST_ENVIRONMENT) "$(OLD_CONDA_DIRECTORY)/bin/python" -m pytest \
		tests/integration/test_python_*objects.py
	$(TEST_ENVIRONMENT) STRIPECACHE_TEST_INTERPRETERS="$(PYTHON) $(OLD_CONDA_DIRECTORY)/bin/python" \
		"$(CONDA_DIRECTORY)/bin/python" -m pytest -k 'test_python or test_gateway' \
		$(PYTEST_OPTIONS)

test-s3-clients: s3-conda-tools test-tools build
	$(TEST_ENVIRONMENT) PATH="$$PATH:$(S3_CONDA_DIRECTORY)/bin" "$(S3_CONDA_DIRECTORY)/bin/python" \
		-m pytest $(PYTEST_OPTIONS) tests/integration/test_s3*.py

# Lints the Helm chart, and installs it in an API server that runs no pod.
test-chart: kubernetes-tools test-tools build
	$(TEST_ENVIRONMENT) $(KUBERNETES_ENVIRONMENT) $(PYTHON) -m pytest tests/integration/test_chart.py

# Runs the chart's pods on emulated hosts, which requires root.
test-kubernetes: test-chart
	@scripts/install-packages.sh curl jq
	$(TEST_ENVIRONMENT) $(KUBERNETES_ENVIRONMENT) $(PYTHON) -m pytest \
		tests/integration/test_python_kubernetes.py

wheels:
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) scripts/build-wheels.sh build-tools/wheels \
		$(WHEEL_PYTHON_VERSIONS)

# Installs each wheel of an earlier `make wheels` in a new virtual environment.
test-built-wheels: test-tools build
	$(TEST_ENVIRONMENT) STRIPECACHE_WHEEL_INTERPRETERS="$(WHEEL_INTERPRETERS)" $(PYTHON) -m pytest \
		tests/integration/test_wheel.py

# Also uses minimal Debian roots, which requires root.
test-wheels: wheels $(WHEEL_TEST_ROOTS)
	STRIPECACHE_TEST_ROOTS="$(WHEEL_TEST_ROOTS)" $(MAKE) test-built-wheels

build-tools/roots/%:
	@scripts/install-packages.sh debootstrap
	mkdir -p $@.partial
	debootstrap --variant=minbase --include=python3-venv $* $@.partial
	mv $@.partial $@

clean:
	rm -rf $(BUILD_DIRECTORY)
