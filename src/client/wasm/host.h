#pragma once

#include <cstddef>
#include <cstdint>

// The functions that the package's JavaScript, called the host, provides to the module.

#ifdef __wasm__
#define CUCKOO_WASM_IMPORT(name) __attribute__((import_module("host"), import_name(#name))) name
#define CUCKOO_WASM_EXPORT(name) __attribute__((export_name(#name))) name
#else
#define CUCKOO_WASM_IMPORT(name) name
#define CUCKOO_WASM_EXPORT(name) name
#endif

namespace cuckoo::wasm::host {

/// The session's Worker provides these. None of them calls the module before it returns.
double CUCKOO_WASM_IMPORT(read_monotonic_ms)();
double CUCKOO_WASM_IMPORT(read_unix_ms)();
void CUCKOO_WASM_IMPORT(post_message)(const char* json, size_t json_size, const char* bytes,
                                      size_t byte_count);
void CUCKOO_WASM_IMPORT(send_datagram)(uint32_t socket_id, const uint8_t* bytes, size_t byte_count);

/// The AudioWorklet provides this. It writes (left + `right_gain` * right) / 2 over zeros.
void CUCKOO_WASM_IMPORT(read_backing)(double position, float right_gain, float* samples,
                                      size_t sample_count);

}  // namespace cuckoo::wasm::host
