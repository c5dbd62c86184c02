import os
import subprocess
import sys

from cutlayer.protocol.jit import compile_in_parallel

SOURCE = """
from cutlayer.protocol.jit import compile_kernel

@compile_kernel("i8(i8)")
def double_value(value):
    return 2 * value
"""
CALLER_SOURCE = """
from kernels import compile_kernel, double_value

@compile_kernel("i8(i8)")
def add_one(value):
    return double_value(value) + 1
"""
DEPENDENT_SOURCE = """
@compile_kernel("i8(f8)")
def truncate_value(value):
    return value

@compile_kernel("f8(f8)")
def add_half(value):
    return truncate_value(value) + 0.5
"""


def test_damaged_cache_is_repaired(tmp_path):
    source = f"{SOURCE}\nprint(double_value(2), sum(double_value.stats.cache_hits.values()))"
    (source_file := tmp_path / "kernel.py").write_text(source)

    def count_cache_hits():
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        output = subprocess.check_output([sys.executable, source_file], env=environment)
        result, hit_count = map(int, output.split())
        assert result == 4
        return hit_count

    assert [count_cache_hits(), count_cache_hits()] == [0, 1]
    [cache_file] = tmp_path.glob("cache/*/*.nbc")
    # Pickle does not notice damage within the machine code.
    for damaged in (cache_file.read_bytes().replace(b"\x7fELF", bytes(4)), b""):
        cache_file.write_bytes(damaged)
        assert [count_cache_hits(), count_cache_hits()] == [0, 1]
    source_file.write_text(f"{source}\nCHANGED_CONSTANT = 1")
    assert count_cache_hits() == 0


def test_forks_compile_the_kernels_after_a_cache_miss_with_their_declared_types(tmp_path):
    (tmp_path / "kernels.py").write_text(f"{SOURCE}{DEPENDENT_SOURCE}")
    source = """
from cutlayer.protocol.jit import compile_in_parallel
with compile_in_parallel(3):
    from kernels import add_half, truncate_value
print(add_half(2.75), len(truncate_value.signatures), sum(add_half.stats.cache_hits.values()))
"""
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    output = subprocess.check_output([sys.executable, "-c", source], cwd=tmp_path, env=environment)
    assert output.split() == [b"2.5", b"1", b"1"]


def test_kernel_is_recompiled_when_a_callee_in_another_file_changes(tmp_path):
    (tmp_path / "caller.py").write_text(CALLER_SOURCE)
    command = [sys.executable, "-B", "-c", "import caller; print(caller.add_one(4))"]
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    for factor in (2, 3):
        (tmp_path / "kernels.py").write_text(SOURCE.replace("2 *", f"{factor} *"))
        output = subprocess.check_output(command, cwd=tmp_path, env=environment)
        assert int(output) == 4 * factor + 1


def test_nothing_is_forked_without_a_cache_directory(monkeypatch):
    monkeypatch.delattr(os, "fork")
    with compile_in_parallel(3):
        exec(f"{SOURCE}{DEPENDENT_SOURCE}", namespace := {})
    assert namespace["add_half"](2.75) == 2.5


def test_kernel_works_without_a_cache_directory():
    exec(SOURCE, namespace := {})
    assert namespace["double_value"](4) == 8
