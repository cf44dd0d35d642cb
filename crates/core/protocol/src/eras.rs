//! What remains of the *eras* in stored data. After an accepted loss of data, versions 0.2.0 and 0.3.0 raised terms and map
//! versions to a multiple of these counts. No era starts any more.

pub const ERA_TERM_COUNT: u64 = 1 << 32;
pub const ERA_VERSION_COUNT: u64 = 1 << 30;
/// The generations of the administrator token in each era.
pub const ERA_TOKEN_GENERATION_COUNT: u64 = 1 << 20;
