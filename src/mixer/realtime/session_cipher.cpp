#include "mixer/realtime/session_cipher.h"

#ifdef __x86_64__
#include <algorithm>

#include "base/prefetch.h"
#include "protocol/cipher_manager.h"

namespace cuckoo::mixer {

using protocol::get_cipher_manager;

SessionCipher::SessionCipher(const protocol::Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof key_data_);
  IMB_AES128_GCM_PRE(&get_cipher_manager(), key.data(), new (key_data_.data()) gcm_key_data);
}

void SessionCipher::prefetch_keys(size_t datagram_size) const {
  constexpr size_t kRoundKeyBytes = 11 * 16;
  prefetch_range(this, key_data_.data() + kRoundKeyBytes);
  // The hash key's powers descend, and a body of n blocks uses the last n.
  const auto& powers = reinterpret_cast<const gcm_key_data*>(key_data_.data())->ghash_keys;
  const ByteSpan bytes = get_cipher_manager().used_arch == IMB_ARCH_AVX512
                             ? ByteSpan(powers.vaes_avx512.shifted_hkey)
                             : ByteSpan(powers.avx2_avx512.shifted_hkey);
  const ByteSpan used_bytes = bytes.last(std::clamp(datagram_size, kTagBytes, bytes.size()));
  prefetch_object(used_bytes.front(), used_bytes.size());
}

void SessionCipher::transform_body(Direction direction, const Nonce& nonce, ByteSpan input,
                                   uint8_t* output, uint8_t* tag) const {
  const IMB_MGR& manager = get_cipher_manager();
  const auto transform = direction == Direction::kEncrypt ? manager.gcm128_enc : manager.gcm128_dec;
  gcm_context_data context;
  transform(reinterpret_cast<const gcm_key_data*>(key_data_.data()), &context, output, input.data(),
            input.size(), nonce.data(), nullptr, 0, tag, kTagBytes);
}

}  // namespace cuckoo::mixer
#endif
