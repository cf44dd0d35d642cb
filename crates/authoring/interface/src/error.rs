//! The error of a call, a syscall or a decoder.

use alloc::boxed::Box;
use alloc::string::String;
use core::fmt;

use kenvat_abi::{OverloadCause, Status};

pub type Result<T = (), E = Error> = core::result::Result<T, E>;

/// A status and a message. It is one pointer, so that a `Result` is cheap to return.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error(Box<(Status, String)>);

/// Creates an [`Error`] from an optional [`Status`] variant and a format string.
///
/// ```
/// # use kenvat_interface::{Status, format_error};
/// assert_eq!(format_error!("seat {} is sold", 7).status(), Status::Application);
/// assert_eq!(format_error!(Forbidden, "the sale is closed").status(), Status::Forbidden);
/// ```
#[macro_export]
macro_rules! format_error {
    ($status:ident, $($format:tt)+) => {
        $crate::Error::from_format($crate::Status::$status, ::core::format_args!($($format)+))
    };
    ($($format:tt)+) => { $crate::format_error!(Application, $($format)+) };
}

/// Returns an error, written as for [`format_error!`], unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($error:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return ::core::result::Result::Err($crate::format_error!($($error)+));
        }
    };
}

impl Error {
    /// An error cannot have [`Status::Ok`], which becomes [`Status::Application`].
    pub fn new(status: Status, message: impl Into<String>) -> Self {
        Self(Box::new((status, message.into()))).with_status(status)
    }

    pub fn with_status(mut self, status: Status) -> Self {
        self.0.0 = if status == Status::Ok { Status::Application } else { status };
        self
    }

    #[cold]
    #[inline(never)]
    pub fn from_format(status: Status, message: fmt::Arguments<'_>) -> Self {
        Self::new(status, alloc::fmt::format(message))
    }

    /// Prefixes the message with `context`.
    #[cold]
    #[inline(never)]
    pub fn add_context(self, context: &str) -> Self {
        Self::from_format(self.status(), format_args!("{context}: {self}"))
    }

    pub fn status(&self) -> Status {
        self.0.0
    }

    /// Returns the limit that has refused the call, if the status is [`Status::Overloaded`].
    pub fn overload_cause(&self) -> Option<OverloadCause> {
        OverloadCause::from_message(self.message()).filter(|_| self.status() == Status::Overloaded)
    }

    pub fn message(&self) -> &str {
        &self.0.1
    }
}

impl From<&str> for Error {
    fn from(message: &str) -> Self {
        Self::new(Status::Application, message)
    }
}

impl From<String> for Error {
    fn from(message: String) -> Self {
        Self::new(Status::Application, message)
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.message())
    }
}

impl core::error::Error for Error {}
