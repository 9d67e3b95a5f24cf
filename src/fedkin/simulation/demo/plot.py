"""The plot of who learned from whom, beside the forecast errors."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.colors import to_rgb
from matplotlib.figure import Figure
from matplotlib.patches import PathPatch
from matplotlib.path import Path as Curve

from fedkin.simulation.retail import STORE_TYPES
from fedkin.simulation.simulator import StoreResult

# The Okabe-Ito palette, which stays distinct under color blindness.
_PALETTE = ("#0072B2", "#D55E00", "#E69F00", "#56B4E9", "#009E73", "#CC79A7", "#555555")
_COLORS = {store_type.name: color for store_type, color in zip(STORE_TYPES, _PALETTE, strict=True)}
_MIN_DRAWN_WEIGHT = 0.005
_GROUP_GAP = 1.5


def write_plot(results: Sequence[StoreResult], errors: Mapping[str, float], path: Path) -> None:
    """`errors` maps each method to its mean WAPE."""
    stores = sorted(results, key=lambda result: list(_COLORS).index(result.label))
    weights = np.array([[store.weights.get(source.client_id, 0) for source in stores] for store in stores])
    labels = np.array([store.label for store in stores])
    figure = Figure(figsize=(13, 7), layout="constrained")
    axes = figure.subplot_mosaic(
        [["graph", "matrix"], ["graph", "errors"]], width_ratios=[1.5, 1], height_ratios=[2.4, 1]
    )
    _draw_graph(axes["graph"], weights, labels.tolist())
    _draw_matrix(axes["matrix"], weights, labels.tolist())
    _draw_errors(axes["errors"], errors)
    figure.savefig(path, dpi=110, bbox_inches="tight", pad_inches=0.25)


def _draw_graph(axes: Axes, weights: np.ndarray, labels: list[str]) -> None:
    """Draw the stores on a circle, with one chord per lineage entry in the color of its source."""
    groups = list(dict.fromkeys(labels))
    positions = np.array([index + _GROUP_GAP * groups.index(label) for index, label in enumerate(labels)])
    angles = np.pi / 2 - 2 * np.pi * positions / (len(labels) + _GROUP_GAP * len(groups))
    points = np.column_stack([np.cos(angles), np.sin(angles)])
    for target, source in np.argwhere(weights >= _MIN_DRAWN_WEIGHT):
        start, stop, weight = points[source], points[target], weights[target, source]
        depth = max(0.0, 0.8 - 0.55 * float(np.linalg.norm(start - stop)))
        curve = Curve([start, start * depth, stop * depth, stop], [Curve.MOVETO, *[Curve.CURVE4] * 3])
        if source != target:
            color = (*to_rgb(_COLORS[labels[source]]), min(0.8, 0.1 + 3 * weight))
            axes.add_patch(PathPatch(curve, fill=False, edgecolor=color, linewidth=0.4 + 6 * weight))
    colors = [_COLORS[label] for label in labels]
    axes.scatter(points[:, 0], points[:, 1], s=130, c=colors, edgecolors="white", zorder=3)
    for group in groups:
        angle = angles[np.array(labels) == group].mean()
        x, y = 1.1 * np.cos(angle), 1.1 * np.sin(angle)
        alignment = "left" if x > 0.2 else "right" if x < -0.2 else "center"
        axes.text(x, y, group, color=_COLORS[group], ha=alignment, va="center", size=13, weight="bold")
    axes.set(xlim=(-1.45, 1.45), ylim=(-1.2, 1.2), aspect="equal")
    axes.set_title("Who learned from whom\n", size=18, weight="bold", linespacing=0.9)
    axes.text(
        0.5,
        1.01,
        "Dots are stores. Lines are weights in their last models, computed from parameters alone.",
        transform=axes.transAxes,
        ha="center",
        color="#555555",
    )
    axes.set_axis_off()


def _draw_matrix(axes: Axes, weights: np.ndarray, labels: list[str]) -> None:
    opacity = np.sqrt(weights / max(weights.max(), 1e-9))[..., None]
    axes.imshow(1 - opacity * (1 - np.array([to_rgb(_COLORS[label]) for label in labels])))
    groups = list(dict.fromkeys(labels))
    axes.set_yticks([float(np.flatnonzero(np.array(labels) == group).mean()) for group in groups], groups)
    axes.set_xticks([])
    axes.tick_params(length=0)
    axes.spines[:].set_color("#CCCCCC")
    axes.set_title("Weight of each upload (column) in each model (row)", size=11)


def _draw_errors(axes: Axes, errors: Mapping[str, float]) -> None:
    methods = sorted(errors, key=errors.__getitem__)
    colors = ["#222222" if method == "fedkin" else "#BBBBBB" for method in methods]
    bars = axes.barh(methods, [errors[method] for method in methods], color=colors)
    axes.bar_label(bars, fmt="{:.1%}", padding=3)
    axes.set_xticks([])
    axes.margins(x=0.15)
    axes.tick_params(length=0)
    axes.spines[:].set_visible(False)
    axes.set_title("Forecast error on two held-out weeks (WAPE)", size=11)
