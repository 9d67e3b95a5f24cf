"""Who learns from whom: sketches, neighbor search and weights. No module here performs I/O."""

from fedkin.attention.attention import (
    Attention,
    Selection,
    SelectionBatch,
    compile_attention_kernels,
    select_round_neighbors,
)
from fedkin.attention.settings import validate_settings
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, Sketcher

__all__ = [
    "SKETCH_SIZE",
    "Attention",
    "Selection",
    "SelectionBatch",
    "Sketch",
    "Sketcher",
    "compile_attention_kernels",
    "select_round_neighbors",
    "validate_settings",
]
