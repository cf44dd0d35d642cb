//! Creates accounts and their vats through the built-in objects.

use kenvat_client::objects::{Code, SpawnOptions, hash_secret};
use kenvat_interface::{Decode, Encode, Handle};
use kenvat_protocol::{ShardId, Token};
use rand::Rng;

use crate::client::Object;
use crate::simulation::Simulation;
use crate::violation::Result;

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedAccount {
    shard: u32,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct CreatedVat {
    root: Handle,
}

pub struct Account<'a> {
    pub token: Token,
    pub home: Object<'a>,
}

impl<'a> Account<'a> {
    pub async fn create(simulation: &'a Simulation, administration: Object<'a>, name: String) -> Result<Self> {
        let secret = simulation.random().random();
        let account: CreatedAccount = administration.call("create_account", &(name, hash_secret(&secret))).await?;
        let token = Token { shard: ShardId(account.shard), secret };
        Ok(Self { token, home: simulation.open_session(&token).await? })
    }

    pub async fn spawn_vat(&self, module: &[u8]) -> Result<Object<'a>> {
        self.create_vat("spawn", SpawnOptions::new(Code::Inline(module))).await
    }

    pub async fn create_vat(&self, method: &'static str, options: impl Encode) -> Result<Object<'a>> {
        let vat: CreatedVat = self.home.call(method, &(options,)).await?;
        Ok(self.home.session.get_object(vat.root))
    }

    /// Passes `object` through the directory, and returns it as a reference of `receiver`'s session.
    pub async fn share_object(&self, object: Object<'a>, receiver: &Self) -> Result<Object<'a>> {
        let path: String = self.home.call("publish", &(format!("slot-{}", object.slot), object, true)).await?;
        Ok(receiver.home.fetch_object("lookup", &(path,)).await?)
    }
}
