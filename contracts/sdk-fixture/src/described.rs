//! An agent that only the module's description shows.

use alloc::boxed::Box;
use alloc::string::String;
use alloc::vec::Vec;

use kenvat::rights::{Agent, CloseReason, Offer, OfferId};

use self::values::Order;

/// A derive must compile where unsafe code is forbidden.
#[forbid(unsafe_code)]
mod values {
    use kenvat::{Decode, Encode};

    use super::{Box, Vec};

    /// A "described" type.
    #[derive(Encode, Decode)]
    pub struct Order<T> {
        side: Side,
        r#type: Vec<T>,
    }

    #[derive(Encode, Decode)]
    #[value(positional)]
    enum Side {
        Any,
        Buy(u64),
        SellAt { price: u64, next: Box<Side> },
    }
}

struct DescribedAgent;

#[kenvat::object]
impl Agent for DescribedAgent {
    type Data = Order<(u8, Option<String>)>;

    fn handle_offer(&mut self, _: Offer, _: Self::Data) {}

    fn handle_offer_closed(&mut self, _: OfferId, _: CloseReason, _: Self::Data) {}
}
