import math

import pytest

from cutlayer.protocol.errors import ConfigurationError
from cutlayer.protocol.task import import_function, load_task

MINIMAL_TASK = '[task]\ntail = "model:build"\nactivation_shape = [4]\nclass_count = 2\n'


def load_task_text(directory, extra_text):
    (directory / "task.toml").write_text(MINIMAL_TASK + extra_text)
    return load_task(directory / "task.toml")


def test_infinity_turns_clipping_off_and_zero_turns_replay_off(tmp_path):
    task = load_task_text(tmp_path, "[merge]\nmax_gradient_norm = inf\n[replay]\nratio = 0")
    assert (task.merge.max_gradient_norm, task.replay.ratio) == (math.inf, 0)


@pytest.mark.parametrize(
    ("extra_text", "message"),
    [
        ('loss = "crossentropy"', "module:function"),
        ('class_names = ["a"]', "class_count is 2"),
        ("max_batch_size = 0", "max_batch_size"),
        ("[merge]\nlearning_rate = inf", "learning_rate"),
        ("[merge]\nmax_gradient_norm = nan", "max_gradient_norm"),
        ("[merge]\nlearnig_rate = 1", "learnig_rate"),
        ('[merge]\nrule = "adam"', "rule"),
        ("[replay]\nratio = -1", "ratio"),
        ("[replay", "task.toml"),
    ],
)
def test_invalid_settings_are_named(tmp_path, extra_text, message):
    with pytest.raises(ConfigurationError, match=message):
        load_task_text(tmp_path, extra_text)


def test_modules_of_one_name_are_imported_from_their_own_directories(tmp_path):
    for name in ("first", "second", "first"):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "named_model.py").write_text(f"def get_name(): return {name!r}")
        assert import_function("tail", "named_model:get_name", tmp_path / name)() == name


@pytest.mark.parametrize("reference", ["absent_module:build", "math", "math:absent", "math:pi", ""])
def test_bad_references_are_named(tmp_path, reference):
    with pytest.raises(ConfigurationError, match=f"tail is {reference!r}"):
        import_function("tail", reference, tmp_path)
