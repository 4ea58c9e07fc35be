#pragma once

#include "platform/tls_session.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {

#ifdef __x86_64__

/// The records of TLS_AES_128_GCM_SHA256 (RFC 8446, section 5), with the cipher of libipsec-mb. The
/// secrets are a finished handshake's first application traffic secrets. Any record but application
/// data ends the session. See journal/saving-path.md.
std::unique_ptr<RecordWriter> create_record_writer(const protocol::Key& traffic_secret);
std::unique_ptr<RecordReader> create_record_reader(const protocol::Key& traffic_secret);

#endif

}  // namespace cuckoo::platform
