//! Checks an S3-compatible store's responses before `object_store` interprets them.
//!
//! That library takes any XML document with status 200 for a listing, such as a proxy's page, which then looks empty. In place of an
//! object, it would look like damage. The library also fails a whole listing for one foreign key that its `Path` cannot hold.

use anyhow::{Result, anyhow, bail, ensure};
use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::path::Path;
use quick_xml::Reader;
use quick_xml::events::Event;
use serde::Deserialize;

/// A larger object is not examined, so that the library can resume its interrupted download.
const MAX_PAGE_BYTES: u64 = 256 << 10;

#[derive(Debug)]
pub(crate) struct CheckingConnector;

#[derive(Debug)]
struct CheckingClient(HttpClient);

/// An object or a directory of a listing.
#[derive(Deserialize)]
struct ListingEntry {
    #[serde(rename = "Key", alias = "Prefix")]
    key: String,
}

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.execute(request).await?;
        let size_bytes = response.headers().get("content-length").and_then(|value| value.to_str().ok()?.parse().ok());
        if !response.status().is_success() || !is_listing && size_bytes > Some(MAX_PAGE_BYTES) {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let result = match is_listing {
            true => filter_listing(&body).map(Into::into),
            false if is_html_page(&body) => Err(anyhow!("it is an HTML page")),
            false => Ok(body.into()),
        };
        let body = result.map_err(|error| {
            HttpError::new_boxed(HttpErrorKind::Decode, format!("the response is not the store's: {error}").into())
        })?;
        Ok(HttpResponse::from_parts(head, body))
    }
}

/// The objects of kenvat are binary or JSON.
fn is_html_page(body: &[u8]) -> bool {
    let text = str::from_utf8(body).unwrap_or_default().trim();
    text.starts_with('<') && text.to_ascii_lowercase().contains("</html>")
}

/// Fails unless `document` is a whole listing. Returns it without the entries whose keys are no valid [`Path`].
fn filter_listing(document: &[u8]) -> Result<String> {
    let document = str::from_utf8(document)?.trim_start_matches('\u{feff}');
    let (mut reader, mut listing, mut has_root) = (Reader::from_str(document), String::new(), false);
    loop {
        let start = reader.buffer_position() as usize;
        let event = reader.read_event()?;
        let mut is_entry = false;
        match &event {
            Event::Start(element) | Event::Empty(element) if !has_root => {
                ensure!(element.local_name().as_ref() == "ListBucketResult", "its root is not ListBucketResult");
                has_root = true;
            }
            Event::Start(element) => {
                reader.read_to_end(element.name())?;
                is_entry = ["Contents", "CommonPrefixes"].contains(&element.local_name().as_ref());
            }
            Event::Eof => bail!("it has no end of ListBucketResult"),
            _ => {}
        }
        let text = &document[start..reader.buffer_position() as usize];
        if !is_entry || Path::parse(quick_xml::de::from_str::<ListingEntry>(text)?.key).is_ok() {
            let is_empty_root =
                matches!(&event, Event::Empty(element) if element.local_name().as_ref() == "ListBucketResult");
            listing.push_str(text);
            if is_empty_root || matches!(event, Event::End(_)) {
                return Ok(listing);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_a_whole_listing_and_omits_its_foreign_keys() {
        let start = r#"<?xml version="1.0"?><ListBucketResult xmlns="s3"><Prefix/><Contents><Key>a/1</Key></Contents>"#;
        let end = "<CommonPrefixes><Prefix>a/2/</Prefix></CommonPrefixes></ListBucketResult>";
        let foreign =
            "<Contents><Key>a/Icon&#13;</Key></Contents><CommonPrefixes><Prefix>a//b/</Prefix></CommonPrefixes>";
        assert_eq!(filter_listing([start, foreign, end].concat().as_bytes()).unwrap(), [start, end].concat());
        filter_listing(b"<ListBucketResult/>").unwrap();
        for document in ["", "OK", "<html><body>Maintenance</body></html>", "<Error><Code>1</Code></Error>", start] {
            assert!(filter_listing(document.as_bytes()).is_err(), "{document}");
        }
    }
}
