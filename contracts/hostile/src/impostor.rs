//! An object that accepts every method.

use kenvat::{Call, Data, Decode, Object, Reply, Result, Shared};

#[derive(Decode)]
pub enum Answer {
    Value(Data),
    Trap,
    EndlessLoop,
    /// Keeps the right to reply for ever.
    Never,
}

pub struct Impostor {
    answer: Answer,
    unanswered_calls: Vec<Reply>,
}

impl Impostor {
    pub fn new(answer: Answer) -> Self {
        Self { answer, unanswered_calls: Vec::new() }
    }
}

impl Object for Impostor {
    const METHOD_LISTS: &'static [&'static str] = &[];

    fn dispatch_call(this: &Shared<Self>, call: &mut Call<'_>) -> Result<bool> {
        let Self { answer, unanswered_calls } = &mut *this.borrow_mut();
        match &*answer {
            Answer::Value(value) => call.take_reply::<Data>().send_value(value),
            Answer::Trap => panic!("the impostor traps"),
            Answer::EndlessLoop => crate::loop_forever(),
            Answer::Never => unanswered_calls.push(call.take_reply()),
        }
        Ok(true)
    }
}
