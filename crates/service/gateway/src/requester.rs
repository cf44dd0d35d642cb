//! Who a connection and its requests are charged to.

use std::net::IpAddr;

use kenvat_protocol::client::Party;
use tokio_util::sync::CancellationToken;

use crate::pool::{Holder, create_anonymous_party};

/// An extension of every request.
#[derive(Clone)]
pub struct Connection {
    pub peer: IpAddr,
    /// Has the party of the last request that proved a secret.
    pub holder: Holder,
    /// Closes the connection.
    pub eviction: CancellationToken,
}

impl Connection {
    pub fn new(peer: IpAddr) -> Self {
        Self { peer, holder: Holder::new(create_anonymous_party(peer)), eviction: CancellationToken::new() }
    }
}

/// An extension of every request. A proxy sends many parties' requests on one connection, so each starts as anonymous.
#[derive(Clone)]
pub struct Requester {
    pub holder: Holder,
    connection_holder: Holder,
}

impl Requester {
    pub fn new(connection: &Connection) -> Self {
        connection.holder.record_activity();
        Self {
            holder: Holder::new(create_anonymous_party(connection.peer)),
            connection_holder: connection.holder.clone(),
        }
    }

    /// Charges the request and its connection to `party`, whose secret the cluster has accepted.
    pub fn identify_party(&self, party: Party) {
        self.holder.set_party(party);
        self.connection_holder.set_party(party);
    }
}
