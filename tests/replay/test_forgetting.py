import numpy as np
import pytest
from msgspec.structs import replace

from cutlayer.protocol.scores import CacheEvaluation, PairedCounts
from cutlayer.replay.drop_estimates import estimate_drops
from cutlayer.replay.forgetting import ScoreReport, ScoreTracker, assess_clients


def draw_counts(drops, seed, churn=0.02):
    generator = np.random.default_rng(seed)
    events = [generator.multinomial(32, [churn + d, churn, 1 - 2 * churn - d]) for d in drops]
    return [
        PairedCounts(32, 32 - int(gained), int(lost), int(gained)) for lost, gained, _ in events
    ]


def create_evaluation(client, lost_count=0, version=1, skill=0.8, sample_count=9000):
    counts = {"accuracy": PairedCounts(32, 30, lost_count, 0)}
    return CacheEvaluation(client, version, 100.0 + version, counts, skill, 0.05, sample_count)


@pytest.mark.parametrize("seed", range(5))
def test_noise_flags_none_of_600_clients_although_some_show_ten_points(seed):
    counts = draw_counts([0] * 600, seed, churn=0.03)
    assert any(each.lost_count - each.gained_count > 3 for each in counts)
    assert not any(estimate.is_forgotten for estimate in estimate_drops(counts))


@pytest.mark.parametrize("seed", range(5))
def test_ten_points_of_a_third_of_the_clients_are_found_and_inside_the_intervals(seed):
    drops = [0.1] * 200 + [0] * 400
    estimates = estimate_drops(draw_counts(drops, seed))

    assert sum(estimate.is_forgotten for estimate in estimates[:200]) > 50
    assert sum(estimate.is_forgotten for estimate in estimates[200:]) < 5
    scores = [estimate.score for estimate in estimates]
    covered = [s.drop_low <= d <= s.drop_high for s, d in zip(scores, drops, strict=True)]
    assert np.mean(covered) > 0.8


def test_one_large_drop_among_600_clients_is_found():
    estimates = estimate_drops([PairedCounts(32, 30, 14, 0), *draw_counts([0] * 599, 0)])
    assert [index for index, each in enumerate(estimates) if each.is_forgotten] == [0]
    assert (estimates[0].score.baseline, estimates[0].score.score) == (30 / 32, 16 / 32)


def test_the_latest_evaluation_counts_and_a_client_that_left_has_none():
    reports = [
        ScoreReport(
            {"a": create_evaluation("a", 20, version=2), "left": create_evaluation("left")}
        ),
        ScoreReport({"a": create_evaluation("a", 0, version=1)}),
    ]
    assessments = assess_clients(reports, {"a": 9000})
    assert list(assessments) == ["a"]
    assert (assessments["a"].forgotten, assessments["a"].scored_at) == (True, 102)


def test_blame_goes_to_those_who_trained_during_the_loss_and_most_to_unfit_labels():
    counts = {"absent": 9000, "honest": 5000, "shuffled": 5000, "later": 0}
    tracker = ScoreTracker(counts)
    tracker.add_evaluation(create_evaluation("absent"))
    tracker.add_evaluation(create_evaluation("honest"))
    tracker.add_evaluation(create_evaluation("shuffled", skill=0.0))
    tracker.add_evaluation(create_evaluation("absent", 20))
    tracker.assign_blame(counts := counts | {"absent": 9500, "honest": 9000, "shuffled": 9000}, 1.0)
    tracker.assign_blame(counts := counts | {"later": 90000}, 1.0)

    assessments = assess_clients([tracker.report], counts)

    shares = {name: each.harm_share for name, each in assessments.items()}
    assert shares == pytest.approx(
        {"absent": 0, "honest": 1 / 6, "shuffled": 5 / 6, "later": 0}, 0.01
    )
    assert [name for name, each in assessments.items() if each.labels_suspect] == ["shuffled"]


@pytest.mark.parametrize(("typical_skill", "sample_count"), [(0.8, 1000), (0.2, 9000)])
def test_labels_are_not_suspect_while_the_head_or_the_tail_is_new(typical_skill, sample_count):
    evaluations = {
        "a": create_evaluation("a", skill=typical_skill),
        "b": create_evaluation("b", skill=-0.5, sample_count=sample_count),
    }
    assessments = assess_clients([ScoreReport(evaluations)], {"a": 9000, "b": 9000})
    assert not assessments["b"].labels_suspect


def test_a_recovery_clears_the_blame():
    tracker = ScoreTracker({})
    for lost_count, sample_count in [(0, 0), (10, 100), (0, 200)]:
        tracker.add_evaluation(create_evaluation("absent", lost_count))
        tracker.assign_blame({"joiner": sample_count}, 1.0)
        assert tracker.report.blame == pytest.approx({"joiner": lost_count})


@pytest.mark.parametrize(
    ("skill", "sample_count", "expected"),
    [(0.05, 160, False), (None, 160, False), (0.6, 192, False), (0.6, 160, True)],
)
def test_a_new_client_is_forgotten_only_if_it_had_learned_and_stopped(
    skill, sample_count, expected
):
    report = ScoreReport({"new": create_evaluation("new", 20, skill=skill, sample_count=160)})
    assert assess_clients([report], {"new": sample_count})["new"].forgotten == expected


def test_clients_that_stopped_hours_ago_get_no_blame():
    counts = {"forgotten": 9000, "unaffected": 9000}
    tracker = ScoreTracker({})
    tracker.add_evaluation(create_evaluation("forgotten"))
    for _ in range(5 * 3600):
        tracker.assign_blame(counts, 1.0)
    tracker.add_evaluation(create_evaluation("forgotten", 20))
    tracker.assign_blame(counts, 1.0)

    assessments = assess_clients([tracker.report], counts)

    assert assessments["forgotten"].forgotten
    assert [each.harm_share for each in assessments.values()] == [0, 0]


def assess_findings(client_count, label_count, drops, seed):
    """Assess clients whose pooled metric is stable, and whose findings lose `drops`."""
    generator, evaluations = np.random.default_rng(seed), {}
    for client in map(str, range(client_count)):
        class_counts = {}
        for index, drop in enumerate(drops):
            lost, gained, _ = generator.multinomial(label_count, [0.03 + drop, 0.03, 0]).tolist()
            counts = PairedCounts(label_count, label_count - gained, lost, gained)
            class_counts[f"sensitivity to class {index}"] = counts
        evaluations[client] = replace(create_evaluation(client), class_counts=class_counts)
    return assess_clients([ScoreReport(evaluations)], dict.fromkeys(evaluations, 9000)).values()


@pytest.mark.parametrize("seed", range(5))
def test_the_loss_of_one_of_14_findings_is_flagged_and_named(seed):
    assessments = assess_findings(6, 8, [0.5] + [0] * 13, seed)
    forgotten = [each for each in assessments if each.forgotten]
    assert len(forgotten) >= 2
    assert {metric for each in forgotten for metric in each.cache_scores} == {
        "accuracy",
        "sensitivity to class 0",
    }


@pytest.mark.parametrize("seed", range(3))
def test_small_changes_of_single_findings_flag_none_of_600_clients(seed):
    assert not any(each.forgotten for each in assess_findings(600, 8, [0.05] * 14, seed))


def test_a_loss_that_only_one_class_shows_is_blamed():
    tracker = ScoreTracker({"absent": 9000})
    tracker.add_evaluation(create_evaluation("absent"))
    class_counts = {"sensitivity to class 0": PairedCounts(20, 20, 12, 0)}
    tracker.add_evaluation(replace(create_evaluation("absent"), class_counts=class_counts))
    tracker.assign_blame({"absent": 9000, "joiner": 100}, 1.0)
    assert tracker.report.blame == pytest.approx({"absent": 0, "joiner": 12})


def test_a_resumed_client_is_not_blamed_for_its_earlier_rows():
    tracker = ScoreTracker({"absent": 9000, "resumed": 9000})
    tracker.add_evaluation(create_evaluation("absent"))
    tracker.assign_blame({"absent": 9000}, 1.0)
    tracker.add_evaluation(create_evaluation("absent", 20))
    tracker.assign_blame({"absent": 9000, "resumed": 9000, "joiner": 100}, 1.0)
    assert tracker.report.blame == pytest.approx({"absent": 0, "resumed": 0, "joiner": 20})


@pytest.mark.xfail(reason="rows that were trained on lose less than unseen ones", strict=True)
def test_a_loss_that_memorized_rows_understate_is_flagged():
    """Held-out rows lost about 12 points while unseen films lost 25 to 45."""
    assert any(each.forgotten for each in assess_findings(6, 20, [0.12, 0, 0], seed=0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unknown skill counts as 0")
def test_small_stopped_client_without_a_label_skill_is_flagged():
    evaluation = create_evaluation("a", lost_count=30, skill=None, sample_count=1000)
    assert assess_clients([ScoreReport({"a": evaluation})], {"a": 1000})["a"].forgotten
