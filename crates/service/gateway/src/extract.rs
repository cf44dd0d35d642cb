//! Reads credentials and parameters from a request, with errors in the API's own format.

use std::fmt::Display;
use std::str::FromStr;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;

use crate::error::{ApiError, ApiResult};

/// The secret in the `Authorization` header, which is the only way to send one. Errors never quote it.
pub struct Bearer<T>(pub T);

impl<S: Sync, T: FromStr<Err: Display>> FromRequestParts<S> for Bearer<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let fields = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let (_, secret) = fields
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| ApiError::new_unauthorized("the header `Authorization: Bearer <secret>` is required"))?;
        secret.parse().map(Self).map_err(ApiError::new_unauthorized)
    }
}

/// Runs the extractor `E`, and reports its rejection as JSON.
pub struct Checked<E>(pub E);

impl<S: Sync, E: FromRequestParts<S, Rejection: Display>> FromRequestParts<S> for Checked<E> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        E::from_request_parts(parts, state).await.map(Self).map_err(ApiError::new_invalid_request)
    }
}
