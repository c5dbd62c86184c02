import pytest

from cutlayer.server.node.steps.receipts import create_receipt, read_receipt

KEY = b"k" * 32


def test_a_receipt_proves_its_version():
    assert read_receipt(KEY, create_receipt(KEY, 42)) == 42


@pytest.mark.parametrize(
    "receipt",
    ["", "42", "²", "9" * 5000, create_receipt(b"other", 42), "9" + create_receipt(KEY, 42)],
)
def test_any_other_text_proves_nothing(receipt):
    assert read_receipt(KEY, receipt) == 0
