#include "base/http/http.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/text.h"

namespace cuckoo::http {

std::string get_header(const Headers& headers, const std::string& name) {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

std::string get_bearer_token(const Headers& headers) {
  constexpr std::string_view kScheme = "bearer ";
  const std::string value = get_header(headers, "authorization");
  if (to_lower_case(value.substr(0, kScheme.size())) != kScheme) return "";
  return value.substr(std::min(value.find_first_not_of(' ', kScheme.size()), value.size()));
}

Result<Origin> parse_base_url(std::string_view text) {
  const Error error{
      ErrorCode::kInvalidArgument,
      fmt::format("URL {} is not of the form http[s]://HOST[:PORT][/PATH]", quote_text(text))};
  const std::string url = remove_trailing_slashes(text);
  const size_t scheme_size = url.find("://");
  const std::string scheme = to_lower_case(url.substr(0, scheme_size));
  const bool uses_tls = scheme == "https";
  const auto is_allowed = [](uint8_t byte) { return byte > ' ' && byte != '?' && byte != '#'; };
  if (scheme_size == std::string::npos || (!uses_tls && scheme != "http") ||
      !std::ranges::all_of(url, is_allowed))
    return error;
  const size_t address_index = scheme_size + 3;
  const size_t path_index = std::min(url.find('/', address_index), url.size());
  std::string address = url.substr(address_index, path_index - address_index);
  if (address.ends_with(']') || address.find(':') == std::string::npos) {
    address += uses_tls ? ":443" : ":80";
  }
  const size_t colon = address.rfind(':');
  const char* const end = address.data() + address.size();
  uint16_t port = 0;
  const bool has_port = std::from_chars(&address[colon + 1], end, port).ptr == end && port != 0;
  if (colon == 0 || !has_port || address.find('@') != std::string::npos) return error;
  return Origin{uses_tls, address, url.substr(path_index)};
}

Result<Origin> parse_origin(std::string_view text) {
  Result<Origin> origin = parse_base_url(text);
  if (origin && origin->path_prefix.empty()) return origin;
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("URL {} is not of the form http://HOST[:PORT] or https://HOST[:PORT]",
                           quote_text(text))};
}

std::string remove_trailing_slashes(std::string_view url) {
  return std::string(url.substr(0, url.find_last_not_of('/') + 1));
}

std::string to_lower_case(std::string text) {
  for (char& character : text) {
    if (character >= 'A' && character <= 'Z') character = static_cast<char>(character - 'A' + 'a');
  }
  return text;
}

}  // namespace cuckoo::http
