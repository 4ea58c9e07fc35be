#include "base/http/http.h"

#include <fmt/format.h>

#include <charconv>

#include "base/text.h"

namespace cuckoo::http {

std::string get_header(const Headers& headers, const std::string& name) {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

Result<Origin> parse_origin(std::string_view text) {
  const Error error{
      ErrorCode::kInvalidArgument,
      fmt::format("URL {} is not of the form http://HOST[:PORT] or https://HOST[:PORT]",
                  quote_text(text))};
  const bool uses_tls = text.starts_with("https://");
  if (!uses_tls && !text.starts_with("http://")) return error;
  std::string address(text.substr(text.find("//") + 2));
  if (address.ends_with('/')) address.pop_back();
  if (address.ends_with(']') || address.find(':') == std::string::npos) {
    address += uses_tls ? ":443" : ":80";
  }
  const size_t colon = address.rfind(':');
  const char* const end = address.data() + address.size();
  uint16_t port = 0;
  const bool has_port = std::from_chars(&address[colon + 1], end, port).ptr == end && port != 0;
  if (colon == 0 || !has_port || address.find_first_of("/?#@ \t\r\n") != std::string::npos) {
    return error;
  }
  return Origin{uses_tls, address};
}

}  // namespace cuckoo::http
