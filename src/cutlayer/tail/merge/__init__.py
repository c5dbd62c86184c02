"""The merge rules by their names in a task file."""

from cutlayer.model.layout import Layout
from cutlayer.protocol.task import Task
from cutlayer.tail.merge.adam import AdamRule
from cutlayer.tail.merge.base import MAX_GRADIENT, MeanRule, MergeRule, SumRule, Tensors
from cutlayer.tail.merge.muon import MuonRule

__all__ = ["MAX_GRADIENT", "MergeRule", "create_merge_rule", "get_state_sizes"]

_RULE_TYPES: dict[str, type[MergeRule]] = {"adamw": AdamRule, "mean": MeanRule, "sum": SumRule}


def create_merge_rule(task: Task, layout: Layout, server_count: int = 1) -> MergeRule:
    """`server_count` selects the format of contributions, so all nodes must pass the same."""
    if task.merge.rule == "muon":
        return MuonRule(task.merge, layout, server_count)
    return _RULE_TYPES[task.merge.rule](task.merge, layout)


def get_state_sizes(state: Tensors) -> dict[str, int]:
    """Return the byte counts that depend on the tail and the rule, and not on the format."""
    return {name: len(state[name]) for name in ("weights", "variance") if name in state}
