//! The files of the web console. They hold no data: the page asks for the administrator token and calls the API.

use axum::Router;
use axum::http::header;
use axum::routing::get;

use crate::SharedState;

/// Trusted Types make the browser itself refuse any attempt to turn a string into markup or script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; \
                                       frame-ancestors 'none'; require-trusted-types-for 'script'";
const SCRIPT_TYPE: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../console/style.css")),
    ("/console/main.js", SCRIPT_TYPE, include_str!("../console/main.js")),
    ("/console/cluster.js", SCRIPT_TYPE, include_str!("../console/cluster.js")),
    ("/console/names.js", SCRIPT_TYPE, include_str!("../console/names.js")),
    ("/console/offers.js", SCRIPT_TYPE, include_str!("../console/offers.js")),
    ("/console/plot.js", SCRIPT_TYPE, include_str!("../console/plot.js")),
    ("/console/rates.js", SCRIPT_TYPE, include_str!("../console/rates.js")),
    ("/console/audit.js", SCRIPT_TYPE, include_str!("../console/audit.js")),
    ("/console/view.js", SCRIPT_TYPE, include_str!("../console/view.js")),
];

pub fn build_router() -> Router<SharedState> {
    FILES.into_iter().fold(Router::new(), |router, (path, content_type, text)| {
        let headers =
            [(header::CONTENT_TYPE, content_type), (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)];
        router.route(path, get((headers, text)))
    })
}
