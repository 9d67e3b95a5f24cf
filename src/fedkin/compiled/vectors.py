"""Explicit SIMD for numba: a vector of `LANE_COUNT` numbers, which LLVM splits into the CPU's registers.

numba's own loops are not vectorized across a nested loop over inputs, nor for rows as short as a block.
Operators are plain IEEE, so results are the same on every CPU. Their second operand may be a scalar.
Memory accesses need no alignment and check no bounds.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.extending import models, overload, register_model

LANE_COUNT = 64
CACHE_LINE_SIZE = 64

# numba's annotations do not describe how compiled code calls an intrinsic.
_intrinsic: Callable[[Callable[..., Any]], Callable[..., Any]] = extending.intrinsic
_create_vector_type: Callable[..., Any] = ir.VectorType
_declare_function: Callable[..., Any] = cgutils.get_or_insert_function


class _Vector(types.Type):
    def __init__(self, element: Any) -> None:
        self.element = element
        super().__init__(f"Vector({element})")


@register_model(_Vector)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: _Vector) -> None:
        element = manager.lookup(vector.element).get_value_type()
        super().__init__(manager, vector, ir.VectorType(element, LANE_COUNT))  # type: ignore[no-untyped-call]


def _broadcast_scalar(context: Any, builder: Any, value: Any, value_type: Any, vector: _Vector) -> Any:
    if isinstance(value_type, _Vector):
        return value
    undefined = ir.Constant(context.get_value_type(vector), ir.Undefined)
    element = context.cast(builder, value, value_type, vector.element)
    first = builder.insert_element(undefined, element, ir.IntType(32)(0))
    return builder.shuffle_vector(first, undefined, ir.VectorType(ir.IntType(32), LANE_COUNT)(None))


@_intrinsic
def fill_vector(typing_context: Any, value: Any, dtype: Any) -> Any:
    vector = _Vector(dtype.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _broadcast_scalar(context, builder, arguments[0], value, vector)

    return vector(value, dtype), generate_code


@_intrinsic
def load_vector(typing_context: Any, address: Any, dtype: Any) -> Any:
    vector = _Vector(dtype.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(
            builder.inttoptr(arguments[0], context.get_value_type(vector).as_pointer()), align=1
        )

    return vector(types.intp, dtype), generate_code


@_intrinsic
def store_vector(typing_context: Any, address: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[1], builder.inttoptr(arguments[0], arguments[1].type.as_pointer()), align=1)

    return types.void(types.intp, vector), generate_code


@_intrinsic
def convert_vector(typing_context: Any, vector: Any, dtype: Any) -> Any:
    """Convert signed integers to floats or back, toward zero, or truncate integers."""
    result = _Vector(dtype.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if isinstance(result.element, types.Float):
            return builder.sitofp(arguments[0], context.get_value_type(result))
        convert = builder.fptosi if isinstance(vector.element, types.Float) else builder.trunc
        return convert(arguments[0], context.get_value_type(result))

    return result(vector, dtype), generate_code


@_intrinsic
def view_vector(typing_context: Any, vector: Any, dtype: Any) -> Any:
    """Reinterpret the bits as another type of the same size."""
    result = _Vector(dtype.dtype)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(result))

    return result(vector, dtype), generate_code


@_intrinsic
def clip_vector(typing_context: Any, vector: Any, minimum: Any, maximum: Any) -> Any:
    """Clip signed integers."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result = arguments[0]
        for comparison, index in (("<", 1), (">", 2)):
            bound = _broadcast_scalar(context, builder, arguments[index], signature.args[index], vector)
            result = builder.select(builder.icmp_signed(comparison, result, bound), bound, result)
        return result

    return vector(vector, minimum, maximum), generate_code


@_intrinsic
def load_bit_pairs(typing_context: Any, address: Any) -> Any:
    """Expand 2 bits per lane, lowest first, into the highest bits of a float32: 1 is 2.0 and 3 is -2.0."""
    result = _Vector(types.float32)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        lanes_type, words_type = (_create_vector_type(ir.IntType(32), LANE_COUNT // size) for size in (1, 16))
        words = builder.load(builder.inttoptr(arguments[0], words_type.as_pointer()), align=1)
        lanes = builder.shuffle_vector(words, words, lanes_type([lane // 16 for lane in range(LANE_COUNT)]))
        lanes = builder.shl(lanes, lanes_type([30 - 2 * (lane % 16) for lane in range(LANE_COUNT)]))
        lanes = builder.and_(lanes, lanes_type([3 << 30] * LANE_COUNT))
        return builder.bitcast(lanes, context.get_value_type(result))

    return result(types.intp), generate_code


@_intrinsic
def add_product(typing_context: Any, total: Any, vector: Any, factor: Any) -> Any:
    """Return `total + vector * factor`, fused where the CPU can. Only exact products are reproducible."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_type, name = arguments[0].type, f"llvm.fmuladd.v{LANE_COUNT}f{vector.element.bitwidth}"
        function = _declare_function(builder.module, ir.FunctionType(vector_type, [vector_type] * 3), name)
        factors = _broadcast_scalar(context, builder, arguments[2], factor, vector)
        return builder.call(function, [arguments[1], factors, arguments[0]])

    return total(total, vector, factor), generate_code


@_intrinsic
def reduce_maximum(typing_context: Any, vector: Any) -> Any:
    """Return the largest signed integer."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function = _declare_function(
            builder.module,
            ir.FunctionType(arguments[0].type.element, [arguments[0].type]),
            f"llvm.vector.reduce.smax.v{LANE_COUNT}i{vector.element.bitwidth}",
        )
        return builder.call(function, arguments)

    return vector.element(vector), generate_code


@_intrinsic
def count_bits(typing_context: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ctpop(arguments[0])

    return types.int64(types.int64), generate_code


@_intrinsic
def load_scalar(typing_context: Any, address: Any, dtype: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer_type = context.get_value_type(dtype.dtype).as_pointer()
        return builder.load(builder.inttoptr(arguments[0], pointer_type), align=1)

    return dtype.dtype(types.intp, dtype), generate_code


@_intrinsic
def convert_to_pointer(typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], cgutils.voidptr_t)

    return types.voidptr(types.intp), generate_code


@_intrinsic
def store_byte(typing_context: Any, address: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[1], builder.inttoptr(arguments[0], cgutils.voidptr_t))

    return types.void(types.intp, types.uint8), generate_code


@_intrinsic
def prefetch_line(typing_context: Any, address: Any) -> Any:
    """Start to load a cache line. An invalid address is ignored."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        integer = ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, integer, integer, integer])
        function = _declare_function(builder.module, function_type, "llvm.prefetch.p0")
        pointer = builder.inttoptr(arguments[0], cgutils.voidptr_t)
        builder.call(function, [pointer, integer(0), integer(3), integer(1)])

    return types.void(types.intp), generate_code


def _define_operator(function: Callable[[Any, Any], Any], **instructions: str) -> None:
    """Implement `function` with the LLVM instruction for `floating`, `signed` or `unsigned` elements."""

    @_intrinsic
    def apply_operator(typing_context: Any, left: Any, right: Any) -> Any:
        is_floating = isinstance(left.element, types.Float)
        kind = "floating" if is_floating else "signed" if left.element.signed else "unsigned"

        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operand = _broadcast_scalar(context, builder, arguments[1], right, left)
            return getattr(builder, instructions[kind])(arguments[0], operand)

        return left(left, right), generate_code

    @overload(function, strict=False)
    def select_implementation(left: Any, right: Any) -> Any:
        return (lambda left, right: apply_operator(left, right)) if isinstance(left, _Vector) else None


_define_operator(operator.add, floating="fadd", signed="add", unsigned="add")
_define_operator(operator.mul, floating="fmul", signed="mul", unsigned="mul")
_define_operator(operator.rshift, signed="ashr", unsigned="lshr")
_define_operator(operator.and_, signed="and_", unsigned="and_")
_define_operator(operator.xor, signed="xor", unsigned="xor")
