// A persistent counter on the bare contract ABI (docs/abi.md), with no SDK and no C library.

#include <stdbool.h>
#include <stdint.h>

enum { INPUT_CALL = 2, INPUT_EXPORT = 6, INPUT_IMPORT = 7 };
enum { SYSCALL_READ_INPUT = 1, SYSCALL_REPLY = 3, SYSCALL_DROP = 4, SYSCALL_ABORT = 8, SYSCALL_WRITE_STATE = 13 };
enum { STATUS_OK = 0, STATUS_UNKNOWN_METHOD = 8, STATUS_INVALID_ARGUMENT = 9 };
enum { CBOR_UINT8 = 24, CBOR_UINT64 = 27, CBOR_ARRAY_OF_ONE = 0x81 };
enum { MAX_CONTENT_BYTES = 1024 };

typedef struct {
    uint64_t kind, value;
} Handle;

typedef struct {
    uint32_t kind, status;
    uint64_t id;
    Handle reply;
    uint64_t sender_vat, sender_account, time_us, own_vat;
    uint32_t handle_count, method_length, payload_length, reserved;
    // The handles, the method name and the payload.
    union {
        Handle handles[MAX_CONTENT_BYTES / sizeof(Handle)];
        uint8_t content[MAX_CONTENT_BYTES];
    };
} Input;

__attribute__((import_module("kenvat_v1"), import_name("syscall")))
int64_t call_kernel(uint32_t operation, const uint64_t *arguments);

#define SYSCALL(operation, ...) call_kernel(operation, (const uint64_t[]){__VA_ARGS__})
// The two argument words of a string literal.
#define TEXT_SLICE(literal) (uintptr_t)(literal), sizeof(literal) - 1

// The contract's whole state. It is saved after every turn, like all memory above the stack.
static uint64_t count;

static void send_reply(Handle reply, uint64_t status, uintptr_t payload, uint32_t payload_length) {
    SYSCALL(SYSCALL_REPLY, reply.kind, reply.value, status, payload, payload_length, 0, 0);
}

static bool is_equal(const uint8_t *bytes, uint32_t length, const char *text) {
    uint32_t index = 0;
    while (index < length && text[index] != 0 && text[index] == bytes[index]) index++;
    return index == length && text[index] == 0;
}

// Decodes a CBOR array of one unsigned integer.
static bool decode_amount(const uint8_t *payload, uint32_t length, uint64_t *amount) {
    if (length < 2 || payload[0] != CBOR_ARRAY_OF_ONE || payload[1] > CBOR_UINT64) return false;
    uint32_t byte_count = payload[1] < CBOR_UINT8 ? 0 : 1 << (payload[1] - CBOR_UINT8);
    if (length != 2 + byte_count) return false;
    *amount = byte_count == 0 ? payload[1] : 0;
    for (uint32_t index = 2; index < length; index++) *amount = *amount << 8 | payload[index];
    return true;
}

static void handle_call(const Input *input) {
    const uint8_t *method = input->content + input->handle_count * sizeof(Handle);
    if (is_equal(method, input->method_length, "add")) {
        uint64_t amount;
        if (!decode_amount(method + input->method_length, input->payload_length, &amount)) {
            send_reply(input->reply, STATUS_INVALID_ARGUMENT, TEXT_SLICE("add expects one unsigned integer"));
            return;
        }
        // Aborting undoes the whole turn, including the wrapped sum.
        if (__builtin_add_overflow(count, amount, &count)) SYSCALL(SYSCALL_ABORT, TEXT_SLICE("count overflows 64 bits"));
    } else if (!is_equal(method, input->method_length, "get_count")) {
        send_reply(input->reply, STATUS_UNKNOWN_METHOD, TEXT_SLICE("unknown method; expected one of: add, get_count"));
        return;
    }
    uint8_t result[9] = {CBOR_UINT64};
    for (uint32_t index = 1; index <= 8; index++) result[index] = count >> (64 - 8 * index);
    send_reply(input->reply, STATUS_OK, (uintptr_t)result, sizeof result);
}

__attribute__((export_name("kenvat_turn"))) void run_turn(uint32_t input_length) {
    Input input;
    if (input_length > sizeof input) SYSCALL(SYSCALL_ABORT, TEXT_SLICE("message exceeds 1024 bytes"));
    SYSCALL(SYSCALL_READ_INPUT, (uintptr_t)&input);
    // The counter keeps no references. Their slots would otherwise count toward its quota for ever.
    for (uint32_t index = 0; index < input.handle_count; index++) {
        SYSCALL(SYSCALL_DROP, input.handles[index].kind, input.handles[index].value);
    }
    switch (input.kind) {
    case INPUT_CALL:
        handle_call(&input);
        break;
    case INPUT_EXPORT:
        SYSCALL(SYSCALL_WRITE_STATE, (uintptr_t)&count, sizeof count, true);
        break;
    case INPUT_IMPORT:
        if (input.payload_length != sizeof count) SYSCALL(SYSCALL_ABORT, TEXT_SLICE("state chunk is not 8 bytes long"));
        __builtin_memcpy(&count, input.content, sizeof count);
        break;
    }
}
