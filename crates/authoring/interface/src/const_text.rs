//! Text that the compiler joins from parts, which may depend on generic parameters.

/// A string, or the concatenation of other texts.
#[derive(Clone, Copy, Debug)]
pub enum ConstText {
    Literal(&'static str),
    Parts(&'static [Self]),
}

impl ConstText {
    pub const fn count_bytes(self) -> usize {
        self.write_bytes(&mut [], 0)
    }

    /// `LENGTH` is the result of [`Self::count_bytes`].
    pub const fn to_bytes<const LENGTH: usize>(self) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.write_bytes(&mut bytes, 0);
        bytes
    }

    /// Copies each literal that fits into `output`, and returns the position after the text.
    const fn write_bytes(self, output: &mut [u8], mut position: usize) -> usize {
        match self {
            Self::Literal(text) => {
                if position + text.len() <= output.len() {
                    output.split_at_mut(position).1.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
                }
                position += text.len();
            }
            Self::Parts(mut parts) => {
                while let [first, rest @ ..] = parts {
                    (position, parts) = (first.write_bytes(output, position), rest);
                }
            }
        }
        position
    }
}
