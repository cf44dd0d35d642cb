//! The part of QuickJS's C interface that the engine uses, with NaN-boxed values. The linker checks the signatures.

use core::ffi::c_void;

pub type RawValue = u64;
pub type Atom = u32;
pub type Runtime = *mut c_void;
pub type Context = *mut c_void;
pub type NativeFunction = extern "C" fn(Context, RawValue, i32, *const RawValue, i32) -> RawValue;

pub const TAG_BIG_INT: i32 = -9;
pub const TAG_STRING: i32 = -7;
pub const TAG_STRING_ROPE: i32 = -6;
pub const TAG_OBJECT: i32 = -1;
pub const TAG_INT: i32 = 0;
pub const TAG_BOOL: i32 = 1;
pub const TAG_NULL: i32 = 2;
pub const TAG_UNDEFINED: i32 = 3;
pub const TAG_EXCEPTION: i32 = 6;
pub const TAG_SHORT_BIG_INT: i32 = 7;

pub const CLASS_OBJECT: u32 = 1;
pub const TYPED_ARRAY_UINT8: i32 = 2;
pub const PROMISE_FULFILLED: i32 = 1;
pub const PROMISE_REJECTED: i32 = 2;
pub const FUNCTION_WITH_MAGIC: i32 = 1;
/// Configurable, writable and enumerable.
pub const ORDINARY_PROPERTY: i32 = 7;
pub const ENUMERABLE_STRING_KEYS: i32 = 1 | 1 << 4;
pub const COMPILE_STRICT_SCRIPT: i32 = 1 << 3 | 1 << 5;
pub const WRITE_BYTECODE_WITHOUT_SOURCE: i32 = 1 | 1 << 4;
pub const READ_BYTECODE: i32 = 1;

#[repr(C)]
pub struct AllocatorFunctions {
    pub allocate_array: extern "C" fn(*mut c_void, usize, usize) -> *mut u8,
    pub allocate: extern "C" fn(*mut c_void, usize) -> *mut u8,
    pub free: unsafe extern "C" fn(*mut c_void, *mut u8),
    pub resize: unsafe extern "C" fn(*mut c_void, *mut u8, usize) -> *mut u8,
    pub get_usable_size: unsafe extern "C" fn(*mut u8) -> usize,
}

#[repr(C)]
pub struct ClassDefinition {
    pub name: *const u8,
    pub finalize: extern "C" fn(Runtime, RawValue),
    pub unused_callbacks: [usize; 3],
}

#[repr(C)]
pub struct PropertyKey {
    pub is_enumerable: bool,
    pub atom: Atom,
}

unsafe extern "C" {
    pub fn JS_NewRuntime2(functions: *const AllocatorFunctions, opaque: *mut c_void) -> Runtime;
    pub fn JS_NewContextRaw(runtime: Runtime) -> Context;
    pub fn JS_AddIntrinsicBaseObjects(context: Context) -> i32;
    pub fn JS_AddIntrinsicDate(context: Context) -> i32;
    pub fn JS_AddIntrinsicEval(context: Context) -> i32;
    pub fn JS_AddIntrinsicRegExp(context: Context) -> i32;
    pub fn JS_AddIntrinsicJSON(context: Context) -> i32;
    pub fn JS_AddIntrinsicProxy(context: Context) -> i32;
    pub fn JS_AddIntrinsicMapSet(context: Context) -> i32;
    pub fn JS_AddIntrinsicTypedArrays(context: Context) -> i32;
    pub fn JS_AddIntrinsicPromise(context: Context) -> i32;
    pub fn JS_AddIntrinsicWeakRef(context: Context) -> i32;
    pub fn JS_NewClassID(runtime: Runtime, class_id: *mut u32) -> u32;
    pub fn JS_NewClass(runtime: Runtime, class_id: u32, definition: *const ClassDefinition) -> i32;
    pub fn JS_SetClassProto(context: Context, class_id: u32, prototype: RawValue);
    pub fn JS_SetHostPromiseRejectionTracker(
        runtime: Runtime,
        tracker: extern "C" fn(Context, RawValue, RawValue, bool, *mut c_void),
        opaque: *mut c_void,
    );
    pub fn JS_RunGC(runtime: Runtime);
    pub fn JS_ExecutePendingJob(runtime: Runtime, context: *mut Context) -> i32;

    pub fn JS_Eval(context: Context, source: *const u8, length: usize, name: *const u8, flags: i32) -> RawValue;
    pub fn JS_EvalFunction(context: Context, function: RawValue) -> RawValue;
    pub fn JS_WriteObject(context: Context, length: *mut usize, value: RawValue, flags: i32) -> *mut u8;
    pub fn JS_ReadObject(context: Context, bytes: *const u8, length: usize, flags: i32) -> RawValue;
    pub fn js_free(context: Context, pointer: *mut u8);

    pub fn JS_DupValue(context: Context, value: RawValue) -> RawValue;
    pub fn JS_FreeValue(context: Context, value: RawValue);
    pub fn JS_GetException(context: Context) -> RawValue;
    pub fn JS_ThrowTypeError(context: Context, format: *const u8, ...) -> RawValue;
    pub fn JS_Call(
        context: Context,
        function: RawValue,
        this: RawValue,
        count: i32,
        values: *const RawValue,
    ) -> RawValue;
    pub fn JS_Invoke(context: Context, this: RawValue, name: Atom, count: i32, values: *const RawValue) -> RawValue;
    pub fn JS_NewCFunction2(
        context: Context,
        function: NativeFunction,
        name: *const u8,
        parameter_count: i32,
        kind: i32,
        magic: i32,
    ) -> RawValue;

    pub fn JS_NewNumber(context: Context, number: f64) -> RawValue;
    pub fn JS_ToFloat64(context: Context, number: *mut f64, value: RawValue) -> i32;
    pub fn JS_NewBigInt64(context: Context, integer: i64) -> RawValue;
    pub fn JS_NewBigUint64(context: Context, integer: u64) -> RawValue;
    pub fn JS_ToBigUint64(context: Context, integer: *mut u64, value: RawValue) -> i32;
    pub fn JS_IsStrictEqual(context: Context, left: RawValue, right: RawValue) -> bool;
    pub fn JS_NewStringLen(context: Context, bytes: *const u8, length: usize) -> RawValue;
    pub fn JS_ToCStringLen2(context: Context, length: *mut usize, value: RawValue, is_cesu8: bool) -> *const u8;
    pub fn JS_FreeCString(context: Context, bytes: *const u8);
    pub fn JS_NewAtomLen(context: Context, bytes: *const u8, length: usize) -> Atom;
    pub fn JS_FreeAtom(context: Context, atom: Atom);
    pub fn JS_AtomToString(context: Context, atom: Atom) -> RawValue;

    pub fn JS_GetGlobalObject(context: Context) -> RawValue;
    pub fn JS_NewObject(context: Context) -> RawValue;
    pub fn JS_NewObjectClass(context: Context, class_id: u32) -> RawValue;
    pub fn JS_GetClassID(value: RawValue) -> u32;
    pub fn JS_IsFunction(context: Context, value: RawValue) -> bool;
    pub fn JS_GetOwnProperty(context: Context, descriptor: *mut c_void, object: RawValue, name: Atom) -> i32;
    pub fn JS_SetOpaque(value: RawValue, opaque: *mut c_void) -> i32;
    pub fn JS_GetOpaque(value: RawValue, class_id: u32) -> *mut c_void;
    pub fn JS_GetProperty(context: Context, object: RawValue, name: Atom) -> RawValue;
    pub fn JS_GetPropertyUint32(context: Context, object: RawValue, index: u32) -> RawValue;
    pub fn JS_DefinePropertyValue(context: Context, object: RawValue, name: Atom, value: RawValue, flags: i32) -> i32;
    pub fn JS_GetOwnPropertyNames(
        context: Context,
        keys: *mut *mut PropertyKey,
        count: *mut u32,
        object: RawValue,
        flags: i32,
    ) -> i32;
    pub fn JS_FreePropertyEnum(context: Context, keys: *mut PropertyKey, count: u32);
    pub fn JS_NewArrayFrom(context: Context, count: i32, values: *const RawValue) -> RawValue;
    pub fn JS_IsArray(value: RawValue) -> bool;
    pub fn JS_GetLength(context: Context, object: RawValue, length: *mut i64) -> i32;
    pub fn JS_NewUint8ArrayCopy(context: Context, bytes: *const u8, length: usize) -> RawValue;
    pub fn JS_GetTypedArrayType(value: RawValue) -> i32;
    pub fn JS_GetUint8Array(context: Context, length: *mut usize, value: RawValue) -> *mut u8;
    pub fn JS_IsMap(value: RawValue) -> bool;
    pub fn JS_IsPromise(value: RawValue) -> bool;
    pub fn JS_PromiseState(context: Context, promise: RawValue) -> i32;
    pub fn JS_PromiseResult(context: Context, promise: RawValue) -> RawValue;

    // quickjs.patch adds these.
    pub fn JS_SealImage(runtime: Runtime, shape_hash_bits: i32, stack_limit: usize);
    pub fn JS_SetHashSeeds(runtime: Runtime, random: *const [u64; 8]);
    pub fn JS_NewObjectLike(context: Context, model: RawValue, values: *const RawValue) -> RawValue;
    pub fn JS_GetUnusedTask(runtime: Runtime) -> u32;
    pub fn JS_SetCurrentTask(runtime: Runtime, task: u32);
    pub fn JS_GetFirstJobTask(runtime: Runtime, is_postponed: bool, task: *mut u32) -> bool;
    pub fn JS_MoveFirstJob(runtime: Runtime, is_postponed: bool);
    pub fn JS_DropPostponedJob(context: Context);
    pub fn JS_FailPostponedJob(context: Context, error: RawValue);
    pub fn JS_IsPromiseAwaited(promise: RawValue) -> bool;
    pub fn JS_HasAwaitedPromise(runtime: Runtime) -> bool;
    pub fn JS_VisitOpaques(
        runtime: Runtime,
        class_id: u32,
        visit: extern "C" fn(*mut c_void, *mut c_void),
        data: *mut c_void,
    );
}
