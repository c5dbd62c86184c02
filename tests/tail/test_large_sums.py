from functools import partial

import numpy as np
import pytest
from torch import nn

from cutlayer.model.orthogonalization import orthogonalize
from cutlayer.tail.merge.muon import MuonRule
from tests.tail.merge.test_muon import compute_update, create_rule, create_slot


@pytest.mark.parametrize(
    ("input_count", "server_count", "bit_count"), [(16384, 1, 4), (1920, 9, 8), (1920, 10, 4)]
)
def test_large_round_contributes_in_int4_and_takes_nearly_the_same_step(
    input_count, server_count, bit_count
):
    layers = nn.Linear(input_count, 128), nn.Linear(128, 1)
    rule_type = partial(MuonRule, server_count=server_count)
    rule, layout, state = create_rule(*layers, rule_type=rule_type, weight_decay=0.0)
    slot = create_slot(layout, 0)
    assert 8 * len(rule.encode_sum(slot)) // layout.parameter_count == bit_count
    new_state = rule.apply_update(state, compute_update(rule, state, slot))
    step = (rule.get_weights(state) - rule.get_weights(new_state))[: layout.hidden_count]
    expected = orthogonalize(slot[: layout.hidden_count].reshape(128, -1)).ravel()
    assert np.corrcoef(step, expected)[0, 1] > 0.98
