//! An owned JavaScript value.

use alloc::vec::Vec;
use core::cell::Cell;
use core::mem::ManuallyDrop;
use core::{ptr, slice};

use crate::VatLocal;
use crate::quickjs::*;

pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

pub static RUNTIME: VatLocal<Cell<Runtime>> = VatLocal(Cell::new(ptr::null_mut()));
pub static CONTEXT: VatLocal<Cell<Context>> = VatLocal(Cell::new(ptr::null_mut()));

/// The context has a pending exception.
pub struct Exception;

pub type JsResult<T = Value> = Result<T, Exception>;

/// Calls a function of QuickJS on the one context. Its other arguments must be live values, atoms and buffers.
macro_rules! call_quickjs {
    ($function:ident $(, $argument:expr)*) => {
        // SAFETY: the context exists before any value does, and is never freed.
        unsafe { $function($crate::value::CONTEXT.get() $(, $argument)*) }
    };
}
pub(crate) use call_quickjs;

/// Like [`call_quickjs`], for a function of the one runtime.
macro_rules! call_runtime {
    ($function:ident $(, $argument:expr)*) => {
        // SAFETY: the runtime exists before any value does, and is never freed.
        unsafe { $function($crate::value::RUNTIME.get() $(, $argument)*) }
    };
}
pub(crate) use call_runtime;

/// Holds one reference count.
#[repr(transparent)]
pub struct Value(RawValue);

pub fn throw_type_error(message: &str) -> Exception {
    call_quickjs!(JS_ThrowTypeError, c"%.*s".as_ptr().cast(), message.len(), message.as_ptr());
    Exception
}

fn check_code(code: i32) -> JsResult<()> {
    if code < 0 { Err(Exception) } else { Ok(()) }
}

/// An atom that is never freed.
pub fn intern_name(name: &[u8]) -> Atom {
    call_quickjs!(JS_NewAtomLen, name.as_ptr(), name.len())
}

impl Value {
    pub const UNDEFINED: Self = Self::from_parts(TAG_UNDEFINED, 0);
    pub const NULL: Self = Self::from_parts(TAG_NULL, 0);
    pub const RAW_EXCEPTION: RawValue = (TAG_EXCEPTION as u64) << 32;

    const fn from_parts(tag: i32, bits: u32) -> Self {
        Self((tag as u64) << 32 | bits as u64)
    }

    /// Takes over the result of a function of QuickJS.
    pub fn from_result(raw: RawValue) -> JsResult {
        if raw == Self::RAW_EXCEPTION { Err(Exception) } else { Ok(Self(raw)) }
    }

    /// For functions that fail only without memory. The allocator has then already ended the turn.
    pub fn from_owned(raw: RawValue) -> Self {
        assert!(raw != Self::RAW_EXCEPTION);
        Self(raw)
    }

    pub fn from_borrowed(raw: RawValue) -> Self {
        Self::clone(&ManuallyDrop::new(Self(raw)))
    }

    pub fn take_exception() -> Self {
        Self(call_quickjs!(JS_GetException))
    }

    pub fn from_bool(value: bool) -> Self {
        Self::from_parts(TAG_BOOL, value.into())
    }

    pub fn from_float(number: f64) -> Self {
        Self(call_quickjs!(JS_NewNumber, number))
    }

    /// Returns a number if that is exact, and otherwise a bigint.
    pub fn from_word(word: u64) -> Self {
        match word {
            ..=0x7fff_ffff => Self::from_parts(TAG_INT, word as u32),
            0x8000_0000..=MAX_SAFE_INTEGER => Self::from_float(word as f64),
            _ => Self::from_unsigned_bigint(word),
        }
    }

    pub fn from_unsigned_bigint(integer: u64) -> Self {
        Self::from_owned(call_quickjs!(JS_NewBigUint64, integer))
    }

    pub fn from_signed_bigint(integer: i64) -> Self {
        Self::from_owned(call_quickjs!(JS_NewBigInt64, integer))
    }

    /// Invalid UTF-8 becomes replacement characters, except for an encoded surrogate.
    pub fn from_text(bytes: &[u8]) -> Self {
        Self::from_owned(call_quickjs!(JS_NewStringLen, bytes.as_ptr(), bytes.len()))
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self::from_owned(call_quickjs!(JS_NewUint8ArrayCopy, bytes.as_ptr(), bytes.len()))
    }

    pub fn from_items(mut items: Vec<Self>) -> Self {
        let array = call_quickjs!(JS_NewArrayFrom, items.len() as i32, items.as_ptr().cast());
        // SAFETY: the array has taken over the items.
        unsafe { items.set_len(0) };
        Self::from_owned(array)
    }

    pub fn create_object() -> Self {
        Self::from_owned(call_quickjs!(JS_NewObject))
    }

    /// Returns an object with the properties of this one, in their order, and with `values` as their values.
    ///
    /// # Safety
    ///
    /// Only [`Self::define_field`] may have changed this object, once for each element of `values`.
    pub unsafe fn create_similar_object(&self, mut values: Vec<Self>) -> Self {
        let object = call_quickjs!(JS_NewObjectLike, self.0, values.as_ptr().cast());
        // SAFETY: the object has taken over the values.
        unsafe { values.set_len(0) };
        Self::from_owned(object)
    }

    pub fn raw(&self) -> RawValue {
        self.0
    }

    pub fn into_raw(self) -> RawValue {
        ManuallyDrop::new(self).0
    }

    /// A float has a tag outside the named ones.
    pub fn tag(&self) -> i32 {
        (self.0 >> 32) as i32
    }

    fn has_reference_count(&self) -> bool {
        (TAG_BIG_INT..0).contains(&self.tag())
    }

    pub fn is_undefined(&self) -> bool {
        self.tag() == TAG_UNDEFINED
    }

    pub fn is_string(&self) -> bool {
        matches!(self.tag(), TAG_STRING | TAG_STRING_ROPE)
    }

    pub fn is_bigint(&self) -> bool {
        matches!(self.tag(), TAG_BIG_INT | TAG_SHORT_BIG_INT)
    }

    pub fn is_number(&self) -> bool {
        self.tag() == TAG_INT || !(TAG_BIG_INT..=TAG_SHORT_BIG_INT).contains(&self.tag())
    }

    pub fn is_array(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_IsArray(self.0) }
    }

    pub fn is_map(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_IsMap(self.0) }
    }

    pub fn is_promise(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_IsPromise(self.0) }
    }

    /// Includes the instances of a script's classes.
    pub fn is_plain_object(&self) -> bool {
        // SAFETY: the value is live.
        unsafe { JS_GetClassID(self.0) == CLASS_OBJECT }
    }

    /// Returns whether a plain object has a method `name`.
    pub fn has_method(&self, name: Atom) -> JsResult<bool> {
        let property = Self::from_result(call_quickjs!(JS_GetProperty, self.0, name))?;
        Ok(call_quickjs!(JS_IsFunction, property.0))
    }

    pub fn is_strictly_equal(&self, other: &Self) -> bool {
        call_quickjs!(JS_IsStrictEqual, self.0, other.0)
    }

    /// Returns the content of a small integer or a boolean.
    pub fn get_bits(&self) -> u32 {
        self.0 as u32
    }

    pub fn to_float(&self) -> JsResult<f64> {
        let mut number = 0.0;
        check_code(call_quickjs!(JS_ToFloat64, &raw mut number, self.0)).map(|()| number)
    }

    /// Returns the low 64 bits of a bigint, or the nearest word to a number.
    pub fn to_word(&self) -> JsResult<u64> {
        if self.tag() == TAG_INT {
            return Ok((self.get_bits() as i32).max(0) as u64);
        }
        if !self.is_bigint() {
            return Ok(self.to_float()? as u64);
        }
        let mut word = 0;
        check_code(call_quickjs!(JS_ToBigUint64, &raw mut word, self.0)).map(|()| word)
    }

    pub fn to_text(&self) -> JsResult<Text> {
        let mut length = 0;
        let bytes = call_quickjs!(JS_ToCStringLen2, &raw mut length, self.0, false);
        if bytes.is_null() { Err(Exception) } else { Ok(Text(ptr::slice_from_raw_parts(bytes, length))) }
    }

    /// Returns the content of a `Uint8Array`. It is valid until any JavaScript runs.
    pub fn get_bytes(&self) -> JsResult<Option<&[u8]>> {
        // SAFETY: the value is live.
        if unsafe { JS_GetTypedArrayType(self.0) } != TYPED_ARRAY_UINT8 {
            return Ok(None);
        }
        let mut length = 0;
        let bytes = call_quickjs!(JS_GetUint8Array, &raw mut length, self.0);
        // SAFETY: this value keeps the buffer alive.
        if bytes.is_null() { Err(Exception) } else { Ok(Some(unsafe { slice::from_raw_parts(bytes, length) })) }
    }

    pub fn get_length(&self) -> JsResult<u32> {
        let mut length = 0;
        check_code(call_quickjs!(JS_GetLength, self.0, &raw mut length)).map(|()| length as u32)
    }

    pub fn get_item(&self, index: u32) -> JsResult {
        Self::from_result(call_quickjs!(JS_GetPropertyUint32, self.0, index))
    }

    /// Returns the name and the value of each own enumerable property that is not `undefined`.
    pub fn list_fields(&self, includes_undefined: bool) -> JsResult<Vec<[Self; 2]>> {
        let (mut keys, mut count) = (ptr::null_mut(), 0);
        check_code(call_quickjs!(
            JS_GetOwnPropertyNames,
            &raw mut keys,
            &raw mut count,
            self.0,
            ENUMERABLE_STRING_KEYS
        ))?;
        let read_field = |index| {
            // SAFETY: `keys` has `count` elements.
            let atom = unsafe { (*keys.add(index)).atom };
            let value = Self::from_result(call_quickjs!(JS_GetProperty, self.0, atom))?;
            Ok([Self::from_owned(call_quickjs!(JS_AtomToString, atom)), value])
        };
        let is_present = |field: &JsResult<[Self; 2]>| {
            includes_undefined || !field.as_ref().is_ok_and(|[_, value]| value.is_undefined())
        };
        let fields = (0..count as usize).map(read_field).filter(is_present).collect();
        call_quickjs!(JS_FreePropertyEnum, keys, count);
        fields
    }

    /// Unlike an assignment, it calls no setter, so `__proto__` is an ordinary name.
    pub fn define_field(&self, name: Atom, value: Self) {
        call_quickjs!(JS_DefinePropertyValue, self.0, name, value.into_raw(), ORDINARY_PROPERTY);
    }

    /// Returns false if the object already had that field.
    pub fn define_named_field(&self, name: &[u8], value: Self) -> bool {
        let atom = intern_name(name);
        let is_new = call_quickjs!(JS_GetOwnProperty, ptr::null_mut(), self.0, atom) == 0;
        self.define_field(atom, value);
        call_quickjs!(JS_FreeAtom, atom);
        is_new
    }

    pub fn call_function(&self, this: &Self, arguments: &[Self]) -> JsResult {
        Self::from_result(call_quickjs!(JS_Call, self.0, this.0, arguments.len() as i32, arguments.as_ptr().cast()))
    }

    pub fn call_method(&self, name: Atom, arguments: &[Self]) -> JsResult {
        Self::from_result(call_quickjs!(JS_Invoke, self.0, name, arguments.len() as i32, arguments.as_ptr().cast()))
    }

    /// Returns the value or the error of a promise, unless it is pending.
    pub fn poll_promise(&self) -> Option<Result<Self, Self>> {
        let get_result = || Self(call_quickjs!(JS_PromiseResult, self.0));
        match call_quickjs!(JS_PromiseState, self.0) {
            PROMISE_FULFILLED => Some(Ok(get_result())),
            PROMISE_REJECTED => Some(Err(get_result())),
            _ => None,
        }
    }
}

impl Clone for Value {
    fn clone(&self) -> Self {
        Self(if self.has_reference_count() { call_quickjs!(JS_DupValue, self.0) } else { self.0 })
    }
}

impl Drop for Value {
    fn drop(&mut self) {
        if self.has_reference_count() {
            call_quickjs!(JS_FreeValue, self.0);
        }
    }
}

/// A string as UTF-8, except that it may have unpaired surrogates.
pub struct Text(*const [u8]);

impl Text {
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: QuickJS keeps the bytes until `drop`.
        unsafe { &*self.0 }
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        call_quickjs!(JS_FreeCString, self.0.cast());
    }
}
