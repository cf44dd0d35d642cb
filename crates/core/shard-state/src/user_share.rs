//! Divides an account's quotas between its owner and its users. A user is a wallet, or another token for less than the whole account.

/// Returns how much of `quota` a user may have that now has `user_usage` of its account's `account_usage`.
///
/// That is half of the quota, less two thirds of what the rest of the account uses. Each user thus leaves something to the next one,
/// and all together leave a quarter to the owner.
#[inline]
pub fn get_user_share(quota: u64, user_usage: u64, account_usage: u64) -> u64 {
    let other_usage = account_usage.saturating_sub(user_usage);
    (quota / 2).saturating_sub(other_usage - other_usage / 3)
}
