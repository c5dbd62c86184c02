"""Which classes of a `cross_entropy` task get no fitted offsets."""

import pytest

from cutlayer.protocol.records import LedgerEntry
from cutlayer.state.ledger import MIN_SHARED_LABEL_COUNT, find_unshared_classes


def test_class_with_few_labels_at_the_earliest_client_is_unshared():
    counts = (MIN_SHARED_LABEL_COUNT, MIN_SHARED_LABEL_COUNT - 1)
    assert find_unshared_classes({"first": LedgerEntry(label_counts=counts)}, 2) == (1,)


@pytest.mark.xfail(strict=True, reason="a leave erases the only counts that decide it")
def test_classes_stay_shared_after_the_earliest_client_leaves():
    joiner = LedgerEntry(label_counts=(5000, 5000), fitted_offsets=(0.5, -0.5))
    assert find_unshared_classes({"first": LedgerEntry(step_id=300), "joiner": joiner}, 2) == ()
