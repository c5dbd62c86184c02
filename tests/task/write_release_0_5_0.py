"""Writes release_0_5_0/. Run it as a module, with the Python of an installation of 0.5.0."""

import subprocess
import sys
from pathlib import Path

from cutlayer.protocol.quality import QualityReport
from tests.task import write_release_0_4_0

FIXTURE_DIRECTORY = Path(__file__).with_name("release_0_5_0")
REPORTED_AUROC = 0.75


def add_state(cluster, clients):
    cluster.admin.invite("invited", lifetime_seconds=3650 * 86400)
    clients["plain"].report_quality(QualityReport(patient_count=50, mean_auroc=REPORTED_AUROC))
    arguments = ["release", "first", "--admin", cluster.admin_directory]
    subprocess.run([sys.executable, "-m", "cutlayer", *arguments], check=True)


if __name__ == "__main__":
    write_release_0_4_0.main(FIXTURE_DIRECTORY, add_state, confirm=True)
