import builtins
import os

from cutlayer.cli.server.cluster import count_cores

CPU_QUOTA_FILE = "/sys/fs/cgroup/cpu.max"


def test_core_count_follows_a_container_cpu_quota(tmp_path, monkeypatch):
    quota_file = tmp_path / "cpu.max"
    quota_file.write_text("250000 100000\n")

    def redirect_quota_file(function):
        return lambda path, *arguments, **options: function(
            quota_file if path == CPU_QUOTA_FILE else path, *arguments, **options
        )

    monkeypatch.setattr(os, "cpu_count", lambda: 64)
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(16)))
    monkeypatch.setattr(os.path, "exists", redirect_quota_file(os.path.exists))
    monkeypatch.setattr(builtins, "open", redirect_quota_file(open))
    assert count_cores() == 3
    quota_file.write_text("max 100000\n")
    assert count_cores() == 16
