import runpy

import numba

SOURCE = """
from cutlayer.protocol.jit import compile_kernel

@compile_kernel("i8(i8)")
def double_value(value):
    return 2 * value
"""


def test_kernel_works_with_a_damaged_cache_or_without_one(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    (source_file := tmp_path / "kernel.py").write_text(SOURCE)
    assert runpy.run_path(str(source_file))["double_value"](2) == 4
    [index_file] = tmp_path.rglob("*.nbi")
    index_file.write_bytes(b"")
    assert runpy.run_path(str(source_file))["double_value"](3) == 6
    # Numba finds no cache directory for this, as in a read-only installation.
    exec(SOURCE, namespace := {})
    assert namespace["double_value"](4) == 8
