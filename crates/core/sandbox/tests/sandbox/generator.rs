//! Generates terminating contracts that use every permitted kind of write.
//!
//! A few pointer locals, offsets around the block size and dense control flow make the barrier analysis merge many
//! checks, so a check that is wrongly omitted shows up as a lost write.

use arbitrary::{Result, Unstructured};

use crate::fixture::{WRITE_FLAG, build_contract};

pub const GLOBAL_TYPES: [&str; 4] = ["i32", "i64", "f32", "f64"];
const STORES: [&str; 9] = [
    "i32.store8",
    "i32.store16",
    "i32.store",
    "i64.store8",
    "i64.store16",
    "i64.store32",
    "i64.store",
    "f32.store",
    "f64.store",
];
const FUNCTION_COUNT: u32 = 3;
const POINTER_COUNT: u32 = 3;
const MAX_DEPTH: u32 = 4;

pub fn generate_contract(entropy: &mut Unstructured<'_>) -> Result<Vec<u8>> {
    let page_count = *entropy.choose(&[2, 2, 2, 3, 32, 33])?;
    let mut definitions = format!(
        r#"(memory {page_count} {}) (data (i32.const 65580) "initial content that spans two blocks")
           (table {FUNCTION_COUNT} funcref) (type $unary (func (param i32)))"#,
        page_count + 3
    );
    for name in GLOBAL_TYPES {
        definitions += &format!(r#"(global ${name} (export "{name}") (mut {name}) ({name}.const 7))"#);
    }
    let mut generator = Generator { entropy, page_count, function_index: 0, depth: 0 };
    for index in 0..FUNCTION_COUNT {
        generator.function_index = index;
        let locals = " i32".repeat((POINTER_COUNT + MAX_DEPTH) as usize);
        let (first, second) = (generator.generate_constant()?, generator.generate_constant()?);
        definitions += &format!(
            "(elem (i32.const {index}) $f{index})
             (func $f{index} (type $unary) (local{locals}) (local.set 1 {first}) (local.set 2 {second}) {})",
            generator.generate_statements(12)?
        );
    }
    let pointer = "(i32.add (i32.const 65536) (i32.and (local.get $input) (i32.const 0x7fff)))";
    Ok(build_contract(&definitions, &format!("(call $f{} {pointer})", FUNCTION_COUNT - 1)))
}

struct Generator<'a, 'b> {
    entropy: &'a mut Unstructured<'b>,
    page_count: u32,
    /// A function calls only functions of a lower index.
    function_index: u32,
    /// Each enclosing construct has the forward label `$l{depth}`.
    depth: u32,
}

/// Advances the `i64` global as a random number generator, so that values and branches differ between turns.
const RANDOM_I64: &str = "(global.set $i64 (i64.add (i64.mul (global.get $i64) (i64.const 6364136223846793005))
    (i64.const 1442695040888963407))) (i64.rotl (global.get $i64) (i64.const 24))";

fn format_random_bits(mask: u32) -> String {
    format!("(i32.and (i32.wrap_i64 {RANDOM_I64}) (i32.const {mask}))")
}

fn format_random_value(value_type: &str) -> String {
    match value_type {
        "i32" => format_random_bits(u32::MAX),
        "i64" => RANDOM_I64.into(),
        float_type => format!("({float_type}.convert_i64_s {RANDOM_I64})"),
    }
}

impl Generator<'_, '_> {
    fn draw_number(&mut self, max: u32) -> Result<u32> {
        self.entropy.int_in_range(0..=max)
    }

    /// Returns an address near the start or end of the scratch memory, in the heap, or near the end of the memory.
    fn generate_constant(&mut self) -> Result<String> {
        let base =
            *self.entropy.choose(&[70_000, 90_000, 100_000, 200, 40_000, 65_400, self.page_count * 65_536 - 300])?;
        Ok(format!("(i32.const {})", base + self.draw_number(255)?))
    }

    fn generate_address(&mut self) -> Result<String> {
        let local = self.draw_number(POINTER_COUNT - 1)?;
        Ok(match self.draw_number(11)? {
            0..=5 => format!("(local.get {local})"),
            6 | 7 => format!("(i32.add {} (i32.const {}))", self.generate_address()?, self.entropy.arbitrary::<i8>()?),
            8 => format!("(i32.add (i32.const {}) (local.get {local}))", self.draw_number(80)?),
            9 => format!("(local.tee {local} {})", self.generate_address()?),
            10 => format!("(i32.xor (local.get {local}) {})", format_random_bits(0xff)),
            _ => self.generate_constant()?,
        })
    }

    fn generate_length(&mut self) -> Result<String> {
        Ok(match self.draw_number(7)? {
            0..=3 => format!("(i32.const {})", self.draw_number(160)?),
            choice => format_random_bits([0x7f, 0x7f, 0x3ff, 0x7fff][choice as usize - 4]),
        })
    }

    fn generate_statements(&mut self, max_count: u32) -> Result<String> {
        (0..=self.draw_number(max_count - 1)?).map(|_| self.generate_statement()).collect()
    }

    fn generate_statement(&mut self) -> Result<String> {
        let (address, random_byte) = (self.generate_address()?, format_random_bits(0xff));
        Ok(match self.draw_number(31)? {
            12 | 13 => format!("(local.set {} {address})", self.draw_number(POINTER_COUNT - 1)?),
            14 | 15 => {
                let local = self.draw_number(POINTER_COUNT - 1)?;
                format!("(local.set {local} (i32.add (local.get {local}) (i32.const 136)))")
            }
            16 => format!("(memory.fill {address} {random_byte} {})", self.generate_length()?),
            17 => format!("(memory.copy {address} {} {})", self.generate_address()?, self.generate_length()?),
            18 => {
                let (flag, length) = (*self.entropy.choose(&[0, WRITE_FLAG])?, self.generate_length()?);
                format!("(drop (call $syscall (i32.or (i32.const {flag}) {length}) {address}))")
            }
            19 => {
                let name = self.entropy.choose(&GLOBAL_TYPES)?;
                format!("(global.set ${name} {})", format_random_value(name))
            }
            20 => format!("(i32.store {address} (i32.mul (memory.grow {}) (memory.size)))", format_random_bits(1)),
            21 => format!("(if (i32.eqz {}) (then unreachable))", format_random_bits(15)),
            22 | 23 if self.function_index > 0 => {
                match (self.draw_number(self.function_index - 1)?, self.draw_number(1)?) {
                    (callee, 0) => format!("(call $f{callee} {address})"),
                    (callee, _) => format!("(call_indirect (type $unary) {address} (i32.const {callee}))"),
                }
            }
            24..=28 if self.depth < MAX_DEPTH => self.generate_construct()?,
            29..=31 if self.depth > 0 => self.generate_branch()?,
            choice => {
                let (store, offset) = (self.entropy.choose(&STORES)?, self.draw_number(90)?);
                // A statement may run while the address is on the operand stack.
                let statement = if choice == 11 { self.generate_statement()? } else { String::new() };
                format!("({store} offset={offset} {address} {statement} {})", format_random_value(&store[..3]))
            }
        })
    }

    fn generate_construct(&mut self) -> Result<String> {
        let (label, counter) = (format!("$l{}", self.depth), POINTER_COUNT + self.depth);
        self.depth += 1;
        let (body, condition) = (self.generate_statements(5)?, format_random_bits(1));
        let construct = match self.draw_number(3)? {
            0 => format!("(block {label} {body})"),
            1 => format!("(if {label} {condition} (then {body}))"),
            2 => format!("(if {label} {condition} (then {body}) (else {}))", self.generate_statements(5)?),
            _ => format!(
                "(local.set {counter} (i32.const 3)) (block {label} (loop {body}
                    (br_if 0 (local.tee {counter} (i32.sub (local.get {counter}) (i32.const 1))))))"
            ),
        };
        self.depth -= 1;
        Ok(construct)
    }

    fn generate_branch(&mut self) -> Result<String> {
        let (first, second) = (self.draw_number(self.depth - 1)?, self.draw_number(self.depth - 1)?);
        Ok(match self.draw_number(7)? {
            0..=4 => format!("(br_if $l{first} {})", format_random_bits(1)),
            5 => format!("(br_table $l{first} $l{second} {})", format_random_bits(1)),
            6 => format!("(br $l{first})"),
            _ => "(return)".into(),
        })
    }
}
