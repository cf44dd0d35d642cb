//! The client as deterministic state machines. Time and random keys are arguments.
//!
//! [`SessionTable`] implements the session protocol over any lossy transport. [`Endpoint`] adds the choice of
//! connections, failure detection, operator requests and framing.

mod cluster_time;
mod column_gateways;
mod commands;
mod endpoint;
mod inbox;
mod link;
mod options;
mod round_trip;
mod router;
mod send_window;
mod session;
mod table;
mod timers;

pub use endpoint::{Endpoint, EndpointEvent};
pub use options::SessionOptions;
pub use router::{LinkAction, LinkId, RoutingOptions};
pub use session::{SessionPosition, SessionState};
pub use table::{MAX_COMMAND_BYTES, SessionEvent, SessionTable};
