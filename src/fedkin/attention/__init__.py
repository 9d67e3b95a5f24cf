"""Who learns from whom: sketches, neighbor search and weights. No module here performs I/O."""

from fedkin.attention.attention import Attention, Selection, compile_attention_kernels
from fedkin.attention.settings import validate_settings
from fedkin.attention.sketch import SKETCH_SIZE, Sketch, Sketcher

__all__ = [
    "SKETCH_SIZE",
    "Attention",
    "Selection",
    "Sketch",
    "Sketcher",
    "compile_attention_kernels",
    "validate_settings",
]
