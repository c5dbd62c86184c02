"""A leakage measurement in words, and as one self-contained HTML page."""

import base64
import html
import io
from collections.abc import Sequence
from pathlib import Path

import torch
from PIL import Image
from torch import Tensor

from cutlayer.clinic.leakage.measurement import (
    MIN_NEGATIVE_PAIR_COUNT,
    MIN_TEST_COUNT,
    LeakageMeasurement,
    LeakageScores,
    ReconstructionScore,
    scale_to_range,
)

TABLE_HEADER = ("Attacker", "Re-identified", "95% interval", "SSIM")

_EXAMPLE_COUNT = 12
_PAGE_START = """<!doctype html>
<!-- cutlayer leakage report, format 1 -->
"""
_PAGE_HEAD = """<html lang="en"><meta charset="utf-8"><title>What the activations reveal</title>
<meta http-equiv="Content-Security-Policy"
 content="default-src 'none'; img-src data:; style-src 'unsafe-inline'">
<style>body{font:16px/1.5 system-ui;max-width:68em;margin:2em auto;padding:0 1em}
th,td{text-align:left;padding:.2em 2em .2em 0}figure{display:inline-block;margin:0 1em 1em 0}
img{width:160px;height:160px;margin-right:2px}</style>
<h1>What the activations reveal</h1>
<p>This file contains patients' images. Store and share it as you do the scans.</p>"""


def describe_verdict(scores: LeakageScores) -> str:
    rate = scores.decoders[scores.best_decoder].reidentification_rate
    if rate is None:
        return (
            f"No conclusion: the scores are withheld, because {scores.test_count} test images are "
            f"too few. They need {2 * MIN_TEST_COUNT} patients' images in all."
        )
    result = (
        f"{rate:.1%} of {scores.test_count} reconstructions were matched to their original among "
        f"{scores.candidate_count} images; guessing matches {1 / scores.candidate_count:.1%}."
    )
    return {
        "reidentified": f"The activations identify images. {result} Protect them like the scans.",
        "not_detected": f"These attacks did no better than guessing. {result} "
        "This does not show that the activations are private.",
        "too_few_images": f"No conclusion: {result} The attacker had only {scores.pair_count} "
        f"examples; repeat with {2 * MIN_NEGATIVE_PAIR_COUNT} images or more, and pass --count.",
    }[scores.verdict]


def list_assumptions(scores: LeakageScores, is_head_public: bool) -> list[str]:
    source = (
        "This task's initial head is public, so every server and clinic can make such pairs for it "
        "from any films, and a fine-tuned head usually stays close to it."
        if is_head_public
        else "Such pairs come from a copy of the head, or from scans that the attacker knows."
    )
    return [
        "The attacker sees the activations, as every server does, and has learned from "
        f"{scores.pair_count} other images with their activations. {source}",
        "To re-identify an image, the attacker holds that exact image among the candidates. "
        "Matching another scan of the same patient is not measured.",
        "A better attacker may see more: one with more examples or a larger decoder, or a server "
        "that chooses gradients. Servers also receive the labels, which these attacks do not use.",
        "SSIM is visual similarity, up to 1. A low SSIM does not show privacy: images with less "
        "than the baseline's can still be re-identified.",
    ]


def list_table_rows(scores: LeakageScores) -> list[tuple[str, ...]]:
    def format_score(score: ReconstructionScore) -> tuple[str, ...]:
        if score.reidentification_rate is None:
            return ("withheld",) * 3
        interval = "{:.1%} to {:.1%}".format(*score.interval) if score.interval else ""
        return f"{score.reidentification_rate:.1%}", interval, f"{score.ssim:.2f}"

    rows = {f"{name.capitalize()} decoder": score for name, score in scores.decoders.items()}
    rows["Baseline: no activations"] = scores.baseline
    return [(name, *format_score(score)) for name, score in rows.items()]


def render_page(measurement: LeakageMeasurement, setup: str, assumptions: Sequence[str]) -> bytes:
    """Return the page. It has no file name or patient ID, no script and no external reference."""
    scores, originals = measurement.scores, measurement.originals[:_EXAMPLE_COUNT]
    columns = [
        scale_to_range(images, originals)
        for images in (
            originals,
            measurement.reconstructions[:_EXAMPLE_COUNT],
            measurement.mean_image,
        )
    ]
    figures = [
        f"<figure>{''.join(map(_render_image, images, ('original', 'reconstruction', 'baseline')))}"
        f"<figcaption>{'Re-identified' if is_hit else 'Not re-identified'}</figcaption></figure>"
        for is_hit, *images in zip(measurement.is_reidentified, *columns, strict=False)
    ]
    parts = [
        _PAGE_START + _PAGE_HEAD,
        f"<p>{_render_elements('strong', [describe_verdict(scores)])}</p>",
        _render_elements("p", [setup]),
        f"<table><tr>{_render_elements('th', TABLE_HEADER)}</tr>",
        *(f"<tr>{_render_elements('td', row)}</tr>" for row in list_table_rows(scores)),
        f"</table><h2>Assumptions and limits</h2><ul>{_render_elements('li', assumptions)}</ul>",
        "<h2>Random test images</h2><p>From left to right: the original, the "
        f"{scores.best_decoder} decoder's reconstruction from the activations, and the baseline. "
        f"All have {originals.shape[-1]} pixels a side.</p>",
        *figures,
    ]
    return "\n".join(parts).encode(errors="replace")


def is_leakage_page(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(_PAGE_START)) == _PAGE_START.encode()


def _render_elements(tag: str, texts: Sequence[str]) -> str:
    return "".join(f"<{tag}>{html.escape(text)}</{tag}>" for text in texts)


def _render_image(image: Tensor, title: str) -> str:
    output = io.BytesIO()
    Image.fromarray((255 * image[0]).round().to(torch.uint8).numpy()).save(output, "PNG")
    content = base64.b64encode(output.getvalue()).decode()
    return f'<img alt="{title}" title="{title}" src="data:image/png;base64,{content}">'
