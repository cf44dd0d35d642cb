//! Repeats one call and prints the elapsed seconds. `npm run bench` in `clients/typescript` runs it as the baseline.
//!
//! Usage: `time_calls PROFILE REFERENCE_NAME METHOD CALL_COUNT IN_FLIGHT_COUNT < ARGUMENTS_JSON`

use std::error::Error;
use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use kenvat_client::json::encode_json;
use kenvat_client::objects::Home;
use kenvat_client::{Client, Profile};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let command_line: Vec<String> = std::env::args().collect();
    let [_, profile_path, name, method, call_count, in_flight_count] = &command_line[..] else {
        return Err("expected PROFILE REFERENCE_NAME METHOD CALL_COUNT IN_FLIGHT_COUNT".into());
    };
    let arguments = encode_json(&serde_json::from_reader(std::io::stdin().lock())?)?;
    let profile = Profile::load(profile_path.as_ref())?;
    let session =
        Client::connect(&profile).await?.open_session(&profile.token.ok_or("the profile has no token")?).await?;
    let target = Home(session.root()).get_reference(name).await?;

    let start = Instant::now();
    let calls = stream::iter(0..call_count.parse::<u64>()?).map(|_| target.call(method, arguments.clone()));
    calls.buffered(in_flight_count.parse()?).try_for_each(async |_| Ok(())).await?;
    println!("{}", start.elapsed().as_secs_f64());
    Ok(session.close().await?)
}
