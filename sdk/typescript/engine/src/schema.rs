//! The contract's declared types, which `../tools/schema.ts` writes and describes. They are used in place, as 32-bit words.

use core::cell::Cell;
use core::slice;

use crate::VatLocal;
use crate::quickjs::Atom;
use crate::value::{Value, intern_name};

const METHOD_WORDS: usize = 4;
const GETTERS_FLAG: u32 = 1 << 31;

pub static WORDS: VatLocal<Cell<&'static [Cell<u32>]>> = VatLocal(Cell::new(&[]));

fn read_word(offset: u32) -> u32 {
    WORDS.get()[offset as usize].get()
}

/// Returns the records that follow their count at `offset`.
fn read_list<const WORD_COUNT: usize>(offset: u32) -> &'static [[Cell<u32>; WORD_COUNT]] {
    &WORDS.get()[offset as usize + 1..].as_chunks().0[..read_word(offset) as usize]
}

/// Returns the offset of the type or interface that the script names by `index`.
pub fn get_root(index: u32) -> u32 {
    read_word(index)
}

/// The offset of a word for the atom, the length and the bytes.
#[derive(Clone, Copy)]
pub struct Name(pub u32);

impl Name {
    pub fn bytes(self) -> &'static [u8] {
        let length = read_word(self.0 + 1) as usize;
        let words = &WORDS.get()[self.0 as usize + 2..][..length.div_ceil(4)];
        // SAFETY: the words have `length` bytes, which nothing changes.
        unsafe { slice::from_raw_parts(words.as_ptr().cast(), length) }
    }

    pub fn text(self) -> &'static str {
        str::from_utf8(self.bytes()).unwrap_or_default()
    }

    pub fn get_atom(self) -> Atom {
        let atom = &WORDS.get()[self.0 as usize];
        if atom.get() == 0 {
            atom.set(intern_name(self.bytes()));
        }
        atom.get()
    }
}

/// The offset of a type. Zero accepts any value.
#[derive(Clone, Copy)]
pub struct Type(pub u32);

#[derive(Clone, Copy)]
pub enum Kind {
    Any,
    /// Accepts any value, and yields `undefined`.
    Ignored,
    Null,
    Undefined,
    Boolean,
    Number,
    Integer,
    BigInt,
    Unsigned,
    Text,
    Bytes,
    BooleanLiteral(bool),
    NumberLiteral(f64),
    /// In decimal digits.
    BigIntLiteral(Name),
    TextLiteral(Name),
    Array(Type),
    Set(Type),
    Map(Type, Type),
    Record(Type),
    Tuple(Fields),
    Struct(Struct),
    Union(&'static [[Cell<u32>; 1]]),
    Reference(Interface),
    /// Yields an `Error` for a value of another type.
    Fallible(Type),
    /// A right to reply, or null for one that is empty.
    Reply,
}

impl Type {
    pub const ANY: Self = Self(0);

    pub fn get_kind(self) -> Kind {
        if self.0 == Self::ANY.0 {
            return Kind::Any;
        }
        let read_operand = |index| read_word(self.0 + 1 + index);
        match read_word(self.0) {
            1 => Kind::Ignored,
            2 => Kind::Null,
            3 => Kind::Undefined,
            4 => Kind::Boolean,
            5 => Kind::Number,
            6 => Kind::Integer,
            7 => Kind::BigInt,
            8 => Kind::Unsigned,
            9 => Kind::Text,
            10 => Kind::Bytes,
            11 => Kind::BooleanLiteral(read_operand(0) != 0),
            12 => Kind::NumberLiteral(f64::from_bits(u64::from(read_operand(1)) << 32 | u64::from(read_operand(0)))),
            13 => Kind::TextLiteral(Name(read_operand(0))),
            14 => Kind::Array(Self(read_operand(0))),
            15 => Kind::Set(Self(read_operand(0))),
            16 => Kind::Map(Self(read_operand(0)), Self(read_operand(1))),
            17 => Kind::Record(Self(read_operand(0))),
            18 => Kind::Tuple(Fields(read_list(self.0 + 1))),
            19 => Kind::Struct(Struct(self.0)),
            20 => Kind::Union(read_list(self.0 + 1)),
            21 => Kind::Reference(Interface(read_operand(0))),
            22 => Kind::Fallible(Self(read_operand(0))),
            23 => Kind::Reply,
            24 => Kind::BigIntLiteral(Name(read_operand(0))),
            _ => Kind::Any,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Fields(&'static [[Cell<u32>; 2]]);

impl Fields {
    pub fn iter(self) -> impl ExactSizeIterator<Item = (Name, Type)> + Clone {
        self.0.iter().map(|[name, field_type]| (Name(name.get()), Type(field_type.get())))
    }
}

/// The offset of the kind, the flags, a word for the model object, and the fields.
#[derive(Clone, Copy)]
pub struct Struct(u32);

impl Struct {
    /// Whether it also accepts an array of its fields.
    pub fn is_positional(self) -> bool {
        read_word(self.0 + 1) & 1 != 0
    }

    /// Whether it ignores unknown fields.
    pub fn is_extensible(self) -> bool {
        read_word(self.0 + 1) & 2 != 0
    }

    pub fn fields(self) -> Fields {
        Fields(read_list(self.0 + 3))
    }

    /// Returns an object with all fields, whose layout the decoded objects share.
    pub fn get_model(self) -> Value {
        let address = &WORDS.get()[self.0 as usize + 2];
        if address.get() == 0 {
            let model = Value::create_object();
            self.fields().iter().for_each(|(name, _)| model.define_field(name.get_atom(), Value::UNDEFINED));
            address.set(model.into_raw() as u32);
        }
        Value::from_borrowed((crate::quickjs::TAG_OBJECT as u64) << 32 | u64::from(address.get()))
    }
}

/// The offset of a list of methods. Zero has none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Interface(pub u32);

pub struct Method {
    pub script_name: Name,
    pub wire_name: Name,
    /// The parameters of a served method, or the result of a remote one.
    pub value_type: Type,
    /// The index of a served method's adapter in the runtime, or the flags of a remote one. See also [`Self::find_getters`].
    pub option: u32,
}

impl Method {
    /// Returns the description of the fields of a served method's result that may be getters.
    pub fn find_getters(&self) -> Option<Name> {
        self.option.checked_sub(GETTERS_FLAG).map(Name)
    }
}

impl Interface {
    pub const EMPTY: Self = Self(0);

    pub fn list_methods(self) -> impl Iterator<Item = Method> {
        let records = if self == Self::EMPTY { &[] } else { read_list::<METHOD_WORDS>(self.0) };
        records.iter().map(|[script_name, wire_name, value_type, option]| Method {
            script_name: Name(script_name.get()),
            wire_name: Name(wire_name.get()),
            value_type: Type(value_type.get()),
            option: option.get(),
        })
    }
}
