PYTHON ?= python3
SERVERS ?= 1
BIN := .venv/bin
PIP_INSTALL := $(BIN)/pip install --quiet --no-compile --constraint constraints.txt
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
# A test process runs a cluster of its own, so it gets the two cores that the tests need.
TEST_PROCESSES ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))

# Compiling all of torch at installation takes a minute; its first import compiles what is used.
unexport PYTHONDONTWRITEBYTECODE

.PHONY: install demo test lint etcd

install: .venv/installed

demo: .venv/installed $(if $(filter 1,$(SERVERS)),,etcd)
	$(BIN)/cutlayer demo --servers $(SERVERS)

test: .venv/installed-dev etcd
	@$(call install-packages,curl chromium nftables iproute2 faketime)
	$(BIN)/pytest -q --numprocesses $(TEST_PROCESSES) --dist loadfile --no-loadscope-reorder

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict
	$(BIN)/lint-imports

etcd:
	@command -v etcd >/dev/null || { $(call install-packages,etcd-server); }

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(PIP_INSTALL) --editable .
	$(BIN)/python -c "import cutlayer.server.node.process, torch._dynamo"
	touch $@

.venv/installed-dev: .venv/installed
	$(PIP_INSTALL) --editable '.[dev]'
	touch $@

install-packages = dpkg --status $(1) >/dev/null 2>&1 || { $(SUDO) apt-get update -qq && \
	$(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends $(1); }
