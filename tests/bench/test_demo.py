import subprocess
import sys


def test_demo_survives_the_loss_of_the_coordinator(tmp_path):
    arguments = ["demo", "--servers", "3", "--clients", "2", "--duration", "8"]
    process = subprocess.run(
        [sys.executable, "-m", "cutlayer", *arguments],
        cwd=tmp_path,
        capture_output=True,
        text=True,
        check=False,
    )
    assert process.returncode == 0, process.stderr
    lines = process.stdout.splitlines()
    assert "Killed the coordinator" in process.stdout
    assert "took over" in process.stdout
    assert [line.split()[0] for line in lines if line.endswith("%")] == ["clinic-1", "clinic-2"]
    assert lines[-1].startswith("The ledger holds all")
    assert not list(tmp_path.iterdir())
