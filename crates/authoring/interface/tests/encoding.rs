//! Checks the encoding against an independent CBOR implementation, and the derived codecs against their documentation.

use std::collections::BTreeMap;
use std::fmt::Debug;

use kenvat_interface::{
    Amount, ByteString, Data, Decode, DecodeOwned, Decoder, Encode, Handle, LedgerOptions, Receipt, Result, Supply,
    Terms, decode_payload, encode_payload,
};
use proptest::prelude::*;

fn convert_value<T: DecodeOwned>(value: &impl Encode) -> Result<T> {
    let (bytes, mut handles) = encode_payload(value);
    decode_payload(&bytes, &mut handles)
}

fn format_diagnostic(value: &impl Encode) -> String {
    minicbor::display(&encode_payload(value).0).to_string()
}

#[track_caller]
fn assert_error(result: Result<impl Debug>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(error.message().contains(expected_text), "{error}");
}

#[derive(Debug, PartialEq, Encode, Decode)]
#[value(crate = kenvat_interface)]
enum Shape {
    EmptySet,
    Circle(u64),
    Point(i64, i64),
    Label { text: String, r#type: Option<u8> },
}

fn generate_integer() -> impl Strategy<Value = u64> {
    (0_u32..64, -2_i64..2).prop_map(|(shift, offset)| (1_u64 << shift).wrapping_add_signed(offset))
}

proptest! {
    #[test]
    fn matches_minicbor(
        numbers in prop::collection::vec(generate_integer(), 0..400),
        signed in generate_integer().prop_map(|number| (number as i64).wrapping_neg()),
        others in any::<(Option<bool>, f64, BTreeMap<String, u16>)>(),
    ) {
        let value = (numbers, signed, others);
        let expected_bytes = minicbor::to_vec(&value)?;
        prop_assert_eq!(&encode_payload(&value).0, &expected_bytes);
        prop_assert_eq!(decode_payload(&expected_bytes, &mut []), Ok(value));
        prop_assert_eq!(Decoder::new(&expected_bytes, &mut []).read_encoded()?, &expected_bytes);
        prop_assert!(Decoder::new(&expected_bytes[..expected_bytes.len() - 1], &mut []).skip_value().is_err());
    }

    #[test]
    fn corrupt_payloads_never_panic(changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let terms = Terms::new([1, 300], 70_000).with_data(&("a", [1])).with_deadline_us(u64::MAX);
        let (mut bytes, _) = encode_payload(&(terms, LedgerOptions::<Handle>::new("usd", Supply::Units(5))));
        changes.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
        if let Ok(value) = decode_payload::<(Terms, LedgerOptions)>(&bytes, &mut []) {
            prop_assert_eq!(convert_value(&value), Ok(value));
        }
    }
}

#[test]
fn variants_are_names_or_single_entry_maps() {
    for (shape, expected_text) in [
        (Shape::EmptySet, r#""empty_set""#),
        (Shape::Circle(2), r#"{"circle": 2}"#),
        (Shape::Point(-1, 1), r#"{"point": [-1, 1]}"#),
        (Shape::Label { text: "a".into(), r#type: None }, r#"{"label": {"text": "a"}}"#),
        (Shape::Label { text: "a".into(), r#type: Some(1) }, r#"{"label": {"text": "a", "type": 1}}"#),
    ] {
        assert_eq!(format_diagnostic(&shape), expected_text);
        assert_eq!(convert_value(&shape), Ok(shape));
    }
    assert_error(convert_value::<Shape>(&"square"), "expected empty_set | circle | point | label");
    assert_error(convert_value::<Shape>(&"circle"), "a value is required");
}

#[test]
fn compact_struct_is_an_array_but_accepts_a_map() {
    let terms = Terms::new(5, 6).with_deadline_us(7);
    assert_eq!(format_diagnostic(&terms), "[5, 6, null, 7]");
    assert_eq!(convert_value(&BTreeMap::from([("want", 6), ("give", 5), ("deadline_us", 7)])), Ok(terms));
    assert_error(convert_value::<Terms>(&BTreeMap::from([("give", 5)])), "`want` of Terms {");
    assert_error(convert_value::<Terms>(&BTreeMap::from([("timeout", 5)])), "unknown name `timeout`");
}

#[test]
fn extensible_struct_skips_unknown_fields() -> Result {
    let fields = [("outcome", Data::new("paid")), ("amount", Data::new(&5)), ("extra", Data::new(&[[1], [2]]))];
    assert_eq!(convert_value::<Receipt>(&BTreeMap::from(fields))?.amount, Amount::Units(5));
    Ok(())
}

#[test]
fn each_reference_has_one_owner() {
    let handle = Handle { kind: Handle::SLOT, value: 9 };
    assert_eq!(encode_payload(&[handle]), (vec![0x81, 0xd8, 39, 0], vec![handle]));
    assert_error(
        decode_payload::<Vec<Handle>>(&[0x82, 0xd8, 39, 0, 0xd8, 39, 0], &mut [handle]),
        "index 0 is repeated",
    );
    assert_error(decode_payload::<Handle>(&[0xd8, 39, 1], &mut [handle]), "outside the table");
    for bytes in [&[0x81, 0xd8, 39, 0][..], &[0x81, 0xd9, 0, 39, 0], &[0xc1, 0xd8, 39, 0]] {
        assert_error(decode_payload::<Data>(bytes, &mut [handle]), "contains no reference");
    }
}

#[test]
fn tagged_value_is_skipped_whole() -> Result {
    let (data, next): (Data, u8) = decode_payload(&[0x82, 0xc1, 0x05, 0x06], &mut [])?;
    assert_eq!((data.as_bytes(), next), (&[0xc1, 0x05][..], 6));
    Ok(())
}

#[test]
fn claimed_lengths_and_depth_cost_nothing() {
    assert_error(decode_payload::<Vec<u64>>(&[[0x9b].as_slice(), &[0xff; 8]].concat(), &mut []), "truncated");
    assert_error(decode_payload::<ByteString>(&[0x5a, 0xff, 0xff, 0xff, 0xff], &mut []), "truncated");
    assert_error(decode_payload::<Vec<u64>>(&[0x9f, 0xff], &mut []), "indefinite length");
    assert_error(decode_payload::<u64>(&[1, 2], &mut []), "expected the end of the payload");
    assert_error(convert_value::<u8>(&256), "outside the range of u8");
    let nested_arrays = [vec![0x81; 1_000_000], vec![0]].concat();
    assert_eq!(Decoder::new(&nested_arrays, &mut []).skip_value(), Ok(false));
}

/// The doctests in `src/nullable.rs` show that the ambiguous forms fail to build.
#[test]
fn message_keeps_some_null_in_a_tuple() {
    for value in [None, Some((None,)), Some((Some(((),)),))] {
        assert_eq!(convert_value(&value), Ok(value));
    }
}
