#include "mixer/realtime/session_cipher.h"

#ifdef __x86_64__
#include "protocol/cipher_manager.h"

namespace cuckoo::mixer {

using protocol::get_cipher_manager;

SessionCipher::SessionCipher(const protocol::Key& key) {
  static_assert(sizeof(gcm_key_data) <= sizeof key_data_);
  IMB_AES128_GCM_PRE(&get_cipher_manager(), key.data(), new (key_data_.data()) gcm_key_data);
}

size_t SessionCipher::get_used_size() {
  if (get_cipher_manager().used_arch == IMB_ARCH_AVX512) return sizeof(SessionCipher);
  return sizeof(SessionCipher) - sizeof key_data_ + offsetof(gcm_key_data, ghash_keys) +
         sizeof(gcm_key_data::ghash_keys.avx2_avx512);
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
