"""Compares a worker's passes with those of a newly built module that loads the export."""

import contextlib
import itertools
import logging
import math
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from cutlayer.model.attributes import find_generators, preserve_attributes
from cutlayer.model.layout import build_seeded_tail, use_fixed_seed
from cutlayer.model.normalization import correct_batch_norm_gradients
from cutlayer.protocol.task import Task
from cutlayer.tail.allocation import convert_allocation_failure
from cutlayer.tail.bound_module import BoundModule
from cutlayer.tail.buffers import are_close, compute_checksum, compute_outputs, perturb_parameters
from cutlayer.tail.segments import Segments

FLOAT32_TOLERANCE = 1e-3
BFLOAT16_TOLERANCE = 0.25
NOISE_FACTOR = 4
"""A difference may also be this many times what rounding or dropout does to the plain module."""
ATTEMPT_COUNT = 3
"""Rounding can switch a ReLU, so only a difference on this many batches is a mismatch."""
LAST_NOISE_SAMPLE_COUNT = 12
"""A tail that skips a layer at random often gives the same result twice."""
MIN_GRADIENT_SHARE = 0.01
"""A gradient below this share of the largest one may be all rounding, as before a normalization."""
MAX_SAMPLE_SIZE = 1 << 14
MANY_ROW_COUNT = 33
MAX_SMALL_TAIL_SIZE = 1 << 22
"""With more values in its weights and a batch of MANY_ROW_COUNT, a tail gets only small batches."""

Results = dict[str, Tensor]

logger = logging.getLogger(__name__)


class ComparedPass(NamedTuple):
    """A prediction is in float32 and has no gradients."""

    row_count: int
    training: bool = False
    is_prediction: bool = False


def bind_verified_tail(
    task: Task, task_directory: Path, device: torch.device, state: Mapping[str, Tensor] | None
) -> tuple[BoundModule, str]:
    """Return the tail with the fastest passes that are right, and what is wrong if none are.

    The comparison starts from `state`, or from the weights with which the tail is built. The caller
    must load its own weights afterwards.
    """

    def bind_and_compare(is_plain: bool) -> tuple[BoundModule, str]:
        model = BoundModule(task, task_directory, device, is_plain)
        if state is not None:
            model.load(model.layout.flatten_state(state))
        try:
            with convert_allocation_failure(), use_fixed_seed():
                return model, TailComparison(task, task_directory, model).find_mismatch()
        except (torch.AcceleratorError, torch.OutOfMemoryError):
            raise
        except Exception as error:  # A probe must not stop a cluster that already has this tail.
            return model, f"the comparison fails with {error!r}"

    model, mismatch = bind_and_compare(is_plain=False)
    if not mismatch:
        return model, ""
    del model
    logger.warning("this tail computes in float32 with PyTorch's own layers, because %s", mismatch)
    model, mismatch = bind_and_compare(is_plain=True)
    if not mismatch:
        return model, ""
    problem = format_problem(task, mismatch)
    # The compared instance may have kept state from the dummy batches.
    return BoundModule(task, task_directory, device, is_plain=True), problem


def format_problem(task: Task, cause: str) -> str:
    """Return an empty string if `cause` is empty."""
    return cause and f"tail {task.task.tail!r} computes another function than its export: {cause}"


class TailComparison:
    """Changes the weights of `model`. A pass on which the plain module fails is not compared."""

    def __init__(self, task: Task, task_directory: Path, model: BoundModule) -> None:
        self._settings, self._model = task.task, model
        self._plain = build_seeded_tail(task, task_directory)
        self._generator = torch.Generator().manual_seed(0)

    def find_mismatch(self) -> str:
        """Describe the first difference, or return an empty string."""
        model, prediction = self._model, ComparedPass(3, is_prediction=True)
        # Whatever outlasts these passes or the change of weights will make a difference.
        for training in (True, False):
            with contextlib.suppress(Exception):
                self._run_served(ComparedPass(2, training, not training), 100 * self._draw_rows(2))
        perturb_parameters(model.parameters, seed=1)
        if mismatch := self._load_export() or self._find_batch_dependent_parameters():
            return mismatch
        row_size = math.prod(self._settings.activation_shape)
        passes = [ComparedPass(1), ComparedPass(3, training=True)]
        if model.layout.size + MANY_ROW_COUNT * row_size <= MAX_SMALL_TAIL_SIZE:
            cases = itertools.product((1, 3, MANY_ROW_COUNT), (False, True))
            passes = list(itertools.starmap(ComparedPass, cases))
        for each in (prediction, *passes):
            if mismatch := self._compare_pass(each, contextlib.nullcontext):
                return mismatch
        perturb_parameters(model.parameters, seed=2)
        release = {
            name: each.to(model.flat.device) for name, each in self._plain.state_dict().items()
        }
        mismatch = self._compare_pass(prediction, partial(model.replace_state, release))
        return mismatch and f"with a release, {mismatch}"

    def _load_export(self) -> str:
        """Give both modules the weights of the served one, by the ways that a version takes."""
        model = self._model
        flat = model.flat.to("cpu", copy=True)
        model.load(flat.numpy())
        export = {name: entry.read(flat) for entry in model.layout.entries for name in entry.names}
        try:
            self._plain.load_state_dict(export)
        except Exception as error:
            return f"`load_state_dict` fails on the export with {error!r}"
        loaded = self._plain.state_dict()
        # Loading may reset a buffer, as an observer's `eps`. The passes show whether that matters.
        buffer_names = {name for name, _ in self._plain.named_buffers(remove_duplicate=False)}
        for name, tensor in export.items():
            if name not in buffer_names and not (
                torch.equal(loaded[name], tensor) or tensor.isnan().any()
            ):
                return (
                    f"`load_state_dict` does not keep the value of {name!r}. If it shares memory "
                    "with another tensor, assign one Parameter to both layers, or transpose the "
                    "weight in `forward`"
                )
        return ""

    def _find_batch_dependent_parameters(self) -> str:
        """Describe parameters that carry one batch into later outputs, as those of ActNorm do."""
        names, plain = sorted(self._model.written_names), self._plain
        if not names:
            return ""
        later_rows = self._draw_rows(3)

        def record_effects(rows: Tensor) -> tuple[list[int], Tensor | None]:
            parameters = list(map(plain.get_parameter, names))
            with preserve_attributes(plain, set(parameters), find_generators(plain).values()):
                for training in (True, False):
                    self._set_plain_mode(training)
                    compute_outputs(plain, rows)
                checksums = [compute_checksum(plain.get_parameter(name)) for name in names]
                return checksums, compute_outputs(plain, later_rows)

        rows = self._draw_rows(3)
        batches = (rows, rows, 2 * self._draw_rows(3))
        checksums, outputs = zip(*map(record_effects, batches), strict=True)
        dependent_names = [
            name
            for name, first, repeated, other in zip(names, *checksums, strict=True)
            if first == repeated != other
        ]
        if not dependent_names or not are_close(*outputs[:2]) or are_close(*outputs[1:]):
            return ""
        return (
            f"it sets the parameters {dependent_names} from a batch, but no version keeps what a "
            "pass writes. Run such an initialization beforehand, name the result in "
            "initial_weights, and keep the flag that prevents its repetition in a buffer"
        )

    def _set_plain_mode(self, training: bool) -> None:
        self._plain.train(training)
        for name in self._model.frozen_names:
            self._plain.get_submodule(name).training = False

    def _compare_pass(
        self, case: ComparedPass, use_state: Callable[[], contextlib.AbstractContextManager[None]]
    ) -> str:
        is_bfloat16 = self._model.is_bfloat16 and not case.is_prediction
        tolerance = BFLOAT16_TOLERANCE if is_bfloat16 else FLOAT32_TOLERANCE
        tolerance *= 1 if self._model.flat.is_cpu or is_bfloat16 else 10
        mode = "training" if case.training else "evaluation"
        for sample_count in [1] * (ATTEMPT_COUNT - 1) + [LAST_NOISE_SAMPLE_COUNT]:
            rows = self._draw_rows(case.row_count)
            description = f"for {len(rows)} row(s) in {mode} mode"
            if not (expected := use_fixed_seed()(self._try_plain)(case, rows)):
                return ""
            try:
                with convert_allocation_failure(), use_state(), use_fixed_seed():
                    errors = _measure_errors(self._run_served(case, rows), expected)
            except (torch.AcceleratorError, torch.OutOfMemoryError):
                raise
            except Exception as error:
                return f"it fails {description} with {error!r}"
            if max(errors.values()) <= tolerance:
                return ""
            rounding = 2**-7 if is_bfloat16 else 2**-20
            names = list(errors)
            for _ in range(sample_count):
                factors = 1 + rounding * (torch.rand(rows.shape, generator=self._generator) - 0.5)
                noise = _measure_errors(self._try_plain(case, rows * factors), expected)
                names = [
                    name for name in names if errors[name] > tolerance + NOISE_FACTOR * noise[name]
                ]
                if not names:
                    return ""
        return (
            f"{names[0]} differs by {errors[names[0]]:.1%} {description}, first in "
            f"{self._find_layer(case, rows, use_state)}. Keep all state that "
            "the layer needs in parameters and buffers, and seed its random generators"
        )

    def _draw_rows(self, row_count: int) -> Tensor:
        """Return activations that bfloat16 holds exactly, with the channel last in memory."""
        shape = min(row_count, self._settings.max_batch_size), *self._settings.activation_shape
        rows = torch.randn(shape, generator=self._generator).abs().bfloat16().float()
        return rows.movedim(1, -1).clone(memory_format=torch.contiguous_format).movedim(-1, 1)

    def _run_served(self, case: ComparedPass, rows: Tensor) -> Results:
        model, rows = self._model, rows.detach().requires_grad_(not case.is_prediction)
        with model.preserve_buffers(), torch.set_grad_enabled(not case.is_prediction):
            model.reset_counters()
            outputs = model.forward(rows, training=case.training, in_float32=case.is_prediction)
            results, losses = _summarize_outputs(outputs)
            if case.is_prediction:
                return results
            [results["the activations' gradient"]], stacks = model.differentiate(
                losses, [rows], Segments()
            )
        for entry, parameter, stack in zip(
            model.layout.parameters, model.parameters, stacks, strict=True
        ):
            if parameter not in model.redundant_biases:
                gradient = stack[0].mT if stack.dtype == torch.bfloat16 else stack[0]
                results[f"the gradient of {entry.names[0]!r}"] = _take_sample(gradient)
        return results

    def _try_plain(self, case: ComparedPass, rows: Tensor) -> Results:
        """Return nothing if the tail rejects these rows, or if its results are not finite."""
        with contextlib.suppress(Exception), torch.set_grad_enabled(not case.is_prediction):
            results = self._run_plain(case, rows)
            if all(each.isfinite().all() for each in results.values()):
                return results
        return {}

    def _run_plain(self, case: ComparedPass, rows: Tensor) -> Results:
        model, plain = self._model, self._plain
        rows = rows.clone(memory_format=torch.contiguous_format).requires_grad_()
        leaves = {"the activations' gradient": rows}
        for entry, parameter in zip(model.layout.parameters, model.parameters, strict=True):
            if parameter not in model.redundant_biases:
                leaves[f"the gradient of {entry.names[0]!r}"] = plain.get_parameter(entry.names[0])
        generators = map(find_generators(plain).get, model.generator_names)
        parameters = set(map(plain.get_parameter, model.written_names))
        with preserve_attributes(plain, parameters, generators):
            self._set_plain_mode(case.training)
            outputs = model.restore_row_axis(plain(rows.clone()), len(rows))
            if not case.training:
                outputs = model.concatenate_outputs(outputs, len(rows))
            results, losses = _summarize_outputs(outputs)
            if losses:
                correct_batch_norm_gradients(losses)
                gradients = torch.autograd.grad(losses, list(leaves.values()), allow_unused=True)
                for (name, leaf), gradient in zip(leaves.items(), gradients, strict=True):
                    if gradient is not None:
                        results[name] = gradient if leaf is rows else _take_sample(gradient)
        return results

    def _find_layer(
        self,
        case: ComparedPass,
        rows: Tensor,
        use_state: Callable[[], contextlib.AbstractContextManager[None]],
    ) -> str:
        """Name the first layer that returns other outputs in the served module."""
        case = case._replace(is_prediction=True)
        with contextlib.suppress(Exception):
            with _record_outputs(self._plain) as expected:
                self._run_plain(case, rows)
            with _record_outputs(self._model.module) as actual, use_state():
                self._run_served(case, rows)
            for name in expected:
                if name and not torch.allclose(actual[name], expected[name], 1e-3, 1e-5):
                    return f"the layer {name!r} ({type(self._plain.get_submodule(name)).__name__})"
        return f"the module {type(self._plain).__name__}"


@contextlib.contextmanager
def _record_outputs(module: nn.Module) -> Iterator[Results]:
    outputs: Results = {}

    def record_output(name: str, layer: nn.Module, inputs: object, output: object) -> None:
        if isinstance(output, Tensor):
            outputs.setdefault(name, output.detach().to("cpu", copy=True))

    with contextlib.ExitStack() as hooks, use_fixed_seed():
        for name, layer in module.named_modules():
            hooks.enter_context(layer.register_forward_hook(partial(record_output, name)))
        yield outputs


def _summarize_outputs(outputs: object) -> tuple[Results, list[Tensor]]:
    """Return the floating-point outputs, and a loss with fixed random weights for each."""
    tensors = [each for each in tree_leaves(outputs) if isinstance(each, Tensor)]
    tensors = [each.cpu() for each in tensors if each.is_floating_point()]
    generator = torch.Generator().manual_seed(0)
    losses = [(each * torch.randn(each.shape, generator=generator)).sum() for each in tensors]
    results = {f"output {index}": each.detach().clone() for index, each in enumerate(tensors)}
    return results, [loss for loss in losses if loss.requires_grad]


def _take_sample(gradient: Tensor) -> Tensor:
    """Two whole gradients of a large tail would not fit beside its two instances."""
    values = gradient.to_dense().flatten()
    return values[:: len(values) // MAX_SAMPLE_SIZE | 1].to("cpu", torch.float32, copy=True)


def _measure_errors(actual: Results, expected: Results) -> dict[str, float]:
    """Return the relative error of each expected result, or infinity if it is not a number."""
    norms = {name: float(each.double().norm()) for name, each in expected.items()}
    weight_names = [name for name in norms if name.startswith("the gradient")]
    min_norm = MIN_GRADIENT_SHARE * max(map(norms.__getitem__, weight_names), default=0)
    norms |= {name: max(norms[name], min_norm) for name in weight_names}
    errors = dict.fromkeys(expected, math.inf)
    for name, values in expected.items():
        if name in actual and actual[name].shape == values.shape:
            error = float((actual[name] - values).double().norm()) / max(norms[name], 1e-30)
            errors[name] = math.inf if math.isnan(error) else error
    return errors
