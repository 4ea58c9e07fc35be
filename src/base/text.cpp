#include "base/text.h"

#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

namespace cuckoo {

bool is_valid_utf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  const char* const end = text.data() + text.size();
  for (const char* position = text.data(); position != end;) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, end))) return false;
  }
  return true;
}

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  return text;
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxBytes = 256;
  return nlohmann::json(text.substr(0, kMaxBytes))
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace cuckoo
