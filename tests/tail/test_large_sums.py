import numpy as np
from torch import nn

from cutlayer.tail.merge.orthogonalization import orthogonalize
from tests.tail.merge.test_muon import compute_update, create_rule, create_slot


def test_large_tail_contributes_in_int4_and_takes_nearly_the_same_step():
    rule, layout, state = create_rule(nn.Linear(16384, 128), nn.Linear(128, 1), weight_decay=0.0)
    slot = create_slot(layout, 0)
    assert len(rule.encode_sum(slot)) < 0.54 * layout.parameter_count
    new_state = rule.apply_update(state, compute_update(rule, state, slot))
    step = (rule.get_weights(state) - rule.get_weights(new_state))[: layout.hidden_count]
    expected = orthogonalize(slot[: layout.hidden_count].reshape(128, -1)).ravel()
    assert np.corrcoef(step, expected)[0, 1] > 0.98
