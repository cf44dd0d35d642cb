//! `Some(value)` is encoded as `value` and `None` as null, so an `Option` of a type that can be null must not build.

pub(crate) const AMBIGUOUS_OPTION_MESSAGE: &str =
    "`Option<T>` is ambiguous, because `T` can be encoded as null; use an enum or `Option<(T,)>`";

/// Fails the build of any program that can reach it. The compiler's error names `O`.
#[inline(always)]
pub fn refuse_option<O>() {
    // The condition depends on `O`, so that the compiler evaluates it only for an instantiation.
    const { assert!(align_of::<O>() == 0, "{}", AMBIGUOUS_OPTION_MESSAGE) };
}

/// ```
/// # use kenvat_interface::*;
/// #[derive(Encode, Decode)]
/// #[value(crate = kenvat_interface)]
/// struct Marker;
/// let (bytes, _) = encode_payload(&Some(&(Marker,)));
/// assert!(decode_payload::<Option<(Marker,)>>(&bytes, &mut []).unwrap().is_some());
/// let number = decode_payload::<Option<Encoded<'_, u64>>>(&[7], &mut []).unwrap();
/// assert_eq!(encode_payload(&number).0, [7]);
/// let unit = decode_payload::<Encoded<'_, ()>>(&[0xf6], &mut []).unwrap();
/// assert_eq!(encode_payload(&unit).0, [0xf6]);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// encode_payload(&Some(()));
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// encode_payload(&Some(&Box::new(None::<u64>)));
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// encode_payload(&Some(Data::default()));
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// #[derive(Encode, Decode)]
/// #[value(crate = kenvat_interface)]
/// struct Marker;
/// encode_payload(&Some(Marker));
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// #[derive(Encode, Decode)]
/// #[value(crate = kenvat_interface)]
/// struct Limit(Option<u64>);
/// encode_payload(&Some(Limit(None)));
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// decode_payload::<Option<()>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// decode_payload::<Option<Box<Option<u64>>>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// decode_payload::<Option<Data>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// #[derive(Encode, Decode)]
/// #[value(crate = kenvat_interface)]
/// struct Marker;
/// decode_payload::<Option<Marker>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// #[derive(Encode, Decode)]
/// #[value(crate = kenvat_interface)]
/// struct Limit(Option<u64>);
/// decode_payload::<Option<Limit>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// decode_payload::<Option<Encoded<'_, Option<u64>>>>(&[], &mut []);
/// ```
///
/// ```compile_fail,E0080
/// # use kenvat_interface::*;
/// encode_payload(&decode_payload::<Encoded<'_, ()>>(&[0xf6], &mut []).ok());
/// ```
#[cfg(doctest)]
struct AmbiguousOptionsFailToBuild;
