# Every target sets up what it needs inside this directory: .venv, and .tools for programs that PATH lacks.

PYTHON ?= python3
NEWEST_PYTHON := 3.15
# One more worker than cores, because cluster tests often wait. Beyond 20, the longest tests set the time.
PYTEST_ARGS ?= -n $(shell expr $$(env -u OMP_NUM_THREADS nproc) + 1) --maxprocesses 20 --dist worksteal
INSTALLED := .venv/installed
# uv is used if it is installed, since it takes a tenth of pip's time.
INSTALL := $(if $(shell command -v uv),uv pip install --python .venv,.venv/bin/pip install --no-compile)

export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/etcd/usr/bin:$(PATH)
# The tests start hundreds of processes, each of which would compile the package again.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: demo test test-newest test-lowest lint install lock

# Without etcd the demo runs one node and says so.
demo: $(INSTALLED)
	-scripts/unpack_tool.sh etcd
	.venv/bin/fedkin demo

test: install
	-scripts/unpack_tool.sh chromium
	.venv/bin/fedkin compile
	if [ -f .tools/chromium/environment ]; then . .tools/chromium/environment; fi; .venv/bin/pytest $(PYTEST_ARGS)

# Needs uv and micromamba. It runs the tests that depend on the versions of Python and SQLite.
# Its own kernel cache has its own lock, for which the nodes of a concurrent `make test` do not wait.
test-newest: export NUMBA_CACHE_DIR = $(CURDIR)/.tools/newest-kernels
test-newest:
	scripts/unpack_tool.sh etcd
	micromamba create --yes --quiet --prefix $(CURDIR)/.tools/newest --override-channels --channel conda-forge \
		python=$(NEWEST_PYTHON) libsqlite
	uv pip install --quiet --python .tools/newest/bin/python --no-deps --requirement requirements-newest.lock \
		--editable .
	.tools/newest/bin/fedkin compile
	.tools/newest/bin/pytest -n 3 -p no:cacheprovider tests/test_runtime_versions.py tests/ledger/test_integrity.py \
		tests/ledger/test_state_repair.py "tests/compatibility/test_released_histories.py::test_released_history_opens_whole[0.5.0-9-wiped]"

# Needs uv. It runs the tests with the lowest versions that pyproject.toml permits.
test-lowest:
	scripts/unpack_tool.sh etcd
	uv venv --quiet --clear --python $(PYTHON) .tools/lowest
	uv pip compile --quiet --python .tools/lowest/bin/python --resolution lowest-direct --extra all \
		--output-file .tools/lowest/versions.txt pyproject.toml
	uv pip install --quiet --python .tools/lowest/bin/python --requirement .tools/lowest/versions.txt \
		--group dev --editable .
	.tools/lowest/bin/pytest $(PYTEST_ARGS)

lint: $(INSTALLED)
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy
	.venv/bin/lint-imports

install: $(INSTALLED)
	scripts/unpack_tool.sh etcd

# Needs uv. It keeps the present versions where they still satisfy pyproject.toml.
lock:
	uv pip compile --quiet --universal --python-version 3.11 --extra all --group dev \
		--custom-compile-command "make lock" --output-file requirements.lock pyproject.toml
	uv pip compile --quiet --python-version $(NEWEST_PYTHON) --extra server --group pytest --no-annotate \
		--custom-compile-command "make lock" --output-file requirements-newest.lock pyproject.toml

.venv/bin/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "fedkin needs Python 3.11 or later: run make with PYTHON=/path/to/python3.11" >&2; exit 1; }
	$(PYTHON) -m venv .venv

$(INSTALLED): requirements.lock pyproject.toml | .venv/bin/pip
	@echo "Installing the locked dependencies into .venv (about 1.3 GB)"
	$(INSTALL) --quiet --no-deps --requirement requirements.lock --editable .
	touch $@
