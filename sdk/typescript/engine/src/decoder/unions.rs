//! Chooses the member of a union that loses the least of an item, whatever the order of the members.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::cell::Cell;
use core::mem;
use core::ops::Range;

use minicbor::data::Type as Head;

use super::{Decoder, Item, Mismatch, Result, create_mismatch, quote_text};
use crate::schema::{Kind, Type};
use crate::state::format::Hint;
use crate::value::Value;

const AMBIGUOUS_FORM_MESSAGE: &str = "the old code's engine 1 does not record whether this value has a number or a bigint, \
    an array or a Set, an object or a Map; declare only one of the two forms for this upgrade";

/// How the value that a type yields differs from its item.
#[derive(Clone, Default)]
pub struct Loss {
    /// The values of the unknown fields.
    skipped_ranges: Vec<Range<usize>>,
    /// The values that take another form, such as a null that becomes `undefined`.
    pub conversion_count: u32,
    /// Whether the item has a deferred collection, which may not fit after all.
    pub has_unread_items: bool,
    /// In a state without hints, the positions of the items that the type reads as a `bigint`, a `Set` or a `Map`.
    assumed_hint_positions: Vec<usize>,
}

/// A member that has passed its trial.
#[derive(Clone)]
pub struct Trial {
    member: Type,
    end: usize,
    loss: Loss,
}

/// By position and type, each item that has been tried inside another trial, or `None` if it has failed.
pub type TrialCache = BTreeMap<(usize, u32), Option<Trial>>;

impl Loss {
    fn get_rank(&self) -> (usize, u32) {
        (self.skipped_ranges.iter().map(ExactSizeIterator::len).sum(), self.conversion_count)
    }

    /// Returns whether `other` skips all that this does.
    fn is_covered_by(&self, other: &Self) -> bool {
        let other_ends = BTreeMap::from_iter(other.skipped_ranges.iter().map(|range| (range.start, range.end)));
        let is_covered = |range: &Range<usize>| {
            other_ends.range(..=range.start).next_back().is_some_and(|(_, &end)| range.end <= end)
        };
        self.skipped_ranges.iter().all(is_covered)
    }
}

impl<'a> Decoder<'a> {
    pub(super) fn skip_unknown_field(&mut self) -> Result<()> {
        let (start, is_null) = (self.cbor.position(), matches!(self.cbor.datatype()?, Head::Null | Head::Undefined));
        self.cbor.skip()?;
        if is_null {
            self.loss.conversion_count += 1;
        } else if self.is_trial {
            self.loss.skipped_ranges.push(start..self.cbor.position());
        }
        Ok(())
    }

    /// Records whether the next `item` was another kind of value than `kind` yields.
    #[inline(never)]
    pub(super) fn count_conversion(&mut self, item: Item, kind: Kind) -> Result<()> {
        let (has_hints, head) = (self.find_hints().is_some(), self.cbor.datatype()?);
        let is_undefined = head == Head::Undefined;
        let yields_hinted_form =
            matches!(kind, Kind::BigInt | Kind::Unsigned | Kind::BigIntLiteral(_) | Kind::Set(_) | Kind::Map(..));
        let is_converted = match (item, kind) {
            (_, Kind::Any | Kind::Union(_) | Kind::Ignored | Kind::Fallible(_)) => false,
            (Item::Null, Kind::Reply) => is_undefined || !has_hints,
            (Item::Null, kind) => is_undefined != matches!(kind, Kind::Undefined),
            // Engine 1 also has one tag for a long `Map`, and another for a long object.
            (Item::Map, _) if has_hints || head == Head::Tag => self.is_marked_as_map() != yields_hinted_form,
            _ if self.is_state_without_hints() => {
                self.loss.assumed_hint_positions.extend(yields_hinted_form.then(|| self.cbor.position()));
                false
            }
            (Item::Unsigned | Item::Negative, _) => has_hints && self.has_hint(Hint::BigInt) != yields_hinted_form,
            (Item::Array, _) => self.has_hint(Hint::Set) != yields_hinted_form,
            _ => false,
        };
        self.loss.conversion_count += u32::from(is_converted);
        Ok(())
    }

    /// Succeeds if the next item has the type `member`, and leaves it unread.
    fn try_item(&mut self, item: Item, member: Type) -> Result<Trial> {
        let start = self.cbor.position();
        // Each alternative of an enclosing union tries the same item again, which would take exponential time.
        if let Some(trial) = self.nested_trials.get(&(start, member.0)) {
            return trial.clone().ok_or_else(|| Mismatch("as before".into()));
        }
        let (was_trial, outer_loss) = (mem::replace(&mut self.is_trial, true), mem::take(&mut self.loss));
        let result = self.read_item(item, member.get_kind());
        let loss = mem::replace(&mut self.loss, outer_loss);
        let result = result.map(|_| Trial { member, end: self.cbor.position(), loss });
        self.is_trial = was_trial;
        self.cbor.set_position(start);
        if was_trial && matches!(item, Item::Array | Item::Map) {
            self.cache_trial(member, result.as_ref().ok());
        }
        result
    }

    #[inline(never)]
    fn cache_trial(&mut self, member: Type, trial: Option<&Trial>) {
        self.nested_trials.insert((self.cbor.position(), member.0), trial.cloned());
    }

    #[inline(never)]
    pub(super) fn read_union(&mut self, item: Item, members: &'static [[Cell<u32>; 1]]) -> Result {
        let mut candidates =
            members.iter().map(|[member]| Type(member.get())).filter(|member| item.may_be(member.get_kind()));
        let Some(first) = candidates.next() else { return Err(create_mismatch(Kind::Union(members), item.describe())) };
        let Some(second) = candidates.next() else { return self.read_item(item, first.get_kind()) };
        let text = if item == Item::Text { Some(self.peek_text()?) } else { None };
        let (mut trials, mut causes) = (Vec::new(), Vec::new());
        // Without hints, a later member may yield another form with no loss either.
        let needs_all_trials = self.is_state_without_hints();
        for member in [first, second].into_iter().chain(candidates) {
            // Formatting a mismatch for each other literal would be slow.
            if matches!(member.get_kind(), Kind::TextLiteral(name) if Some(name.bytes()) != text) {
                continue;
            }
            match self.try_item(item, member) {
                Ok(trial) if trial.loss.get_rank() == (0, 0) && !trial.loss.has_unread_items && !needs_all_trials => {
                    trials = Vec::from([trial]);
                    break;
                }
                Ok(trial) => trials.push(trial),
                Err(mismatch) if self.tables.as_ref().is_some_and(|tables| tables.needs_all_items) => {
                    return Err(mismatch);
                }
                Err(mismatch) => causes.push(mismatch.0),
            }
        }
        if trials.is_empty() {
            return Err(create_union_mismatch(members, text, &causes));
        }
        match self.choose_member(trials)? {
            Some(member) => self.read_item(item, member.get_kind()),
            None => Ok(Value::NULL),
        }
    }

    /// Returns the member as which the item must be read. Inside another trial, that would repeat the work at each level, so it skips
    /// the item instead.
    #[inline(never)]
    fn choose_member(&mut self, trials: Vec<Trial>) -> Result<Option<Type>> {
        if trials.len() > 1 && trials.iter().any(|trial| trial.loss.has_unread_items) {
            return Err(self.request_all_items());
        }
        let Trial { member, end, loss } =
            trials.iter().min_by_key(|trial| trial.loss.get_rank()).expect("a member has passed");
        if trials.len() > 1 && !trials.iter().all(|trial| loss.is_covered_by(&trial.loss)) {
            return Err(Mismatch("the value has fields of several alternatives, and none has them all".into()));
        }
        if !self.is_trial {
            let has_other_form = |Trial { loss: other, .. }: &Trial| {
                other.get_rank() == loss.get_rank() && other.assumed_hint_positions != loss.assumed_hint_positions
            };
            let is_ambiguous = trials.iter().any(has_other_form);
            return if is_ambiguous { Err(Mismatch(AMBIGUOUS_FORM_MESSAGE.into())) } else { Ok(Some(*member)) };
        }
        self.loss.assumed_hint_positions.extend_from_slice(&loss.assumed_hint_positions);
        self.loss.skipped_ranges.extend_from_slice(&loss.skipped_ranges);
        self.loss.conversion_count += loss.conversion_count;
        self.loss.has_unread_items |= loss.has_unread_items;
        self.cbor.set_position(*end);
        Ok(None)
    }

    fn peek_text(&mut self) -> Result<&'a [u8]> {
        let position = self.cbor.position();
        self.read_text().inspect(|_| self.cbor.set_position(position))
    }
}

#[cold]
fn create_union_mismatch(members: &'static [[Cell<u32>; 1]], text: Option<&[u8]>, causes: &[String]) -> Mismatch {
    match text {
        Some(text) => create_mismatch(Kind::Union(members), &quote_text(text)),
        None => Mismatch(format!("no alternative matches ({})", causes.join("; "))),
    }
}
