# Needs clang and lld. The stack must fill the first 64 KiB, which is the only memory that is not saved.
counter.wasm: counter.c
	clang --target=wasm32 -O2 -Wall -Wextra -Werror -ffreestanding -nostdlib \
		-Wl,--no-entry,--stack-first,-z,stack-size=65536,--strip-all -o $@ $<
	chmod -x $@
