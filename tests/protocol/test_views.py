import pytest

from cutlayer.protocol.views import check_views


@pytest.mark.parametrize("view", ["AO", "frontl", "PA, AP", "PA, APP", ""])
def test_only_the_misspelled_view_is_refused(view):
    with pytest.raises(ValueError, match=f"clinic.views has '{view}'"):
        check_views(["PA", "AP Supine", "frontal", "LL", "ct", view])
