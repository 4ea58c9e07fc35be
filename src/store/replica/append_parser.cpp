#include "store/replica/append_parser.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

namespace cuckoo::store {
namespace {

/// Passes each value of the length-delimited field `field_number` to `consume_value`, and parses
/// the other fields into `message`.
bool split_message(std::string_view bytes, int field_number, google::protobuf::MessageLite& message,
                   const auto& consume_value) {
  using google::protobuf::internal::WireFormatLite;
  const uint32_t field_tag =
      WireFormatLite::MakeTag(field_number, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  google::protobuf::io::CodedInputStream input(as_byte_span(bytes).data(),
                                               static_cast<int>(bytes.size()));
  size_t unparsed_offset = 0;
  const auto merge_fields = [&](size_t end_offset) {
    if (end_offset == unparsed_offset) return true;
    google::protobuf::io::CodedInputStream fields(as_byte_span(bytes).data() + unparsed_offset,
                                                  static_cast<int>(end_offset - unparsed_offset));
    return message.MergeFromCodedStream(&fields) && fields.ConsumedEntireMessage();
  };
  for (size_t offset = 0; offset < bytes.size(); offset = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    if (tag != field_tag) {
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      continue;
    }
    int size = 0;
    if (!merge_fields(offset) || !input.ReadVarintSizeAsInt(&size) || !input.Skip(size))
      return false;
    unparsed_offset = input.CurrentPosition();
    if (!consume_value(bytes.substr(unparsed_offset - size, size))) return false;
  }
  return merge_fields(bytes.size());
}

}  // namespace

std::optional<ParsedAppend> parse_append_request(std::string_view bytes) {
  ParsedAppend parsed;
  const auto set_blob = [&](std::string_view blob) {
    parsed.blobs.back() = blob;
    return true;
  };
  const auto add_chunk = [&](std::string_view chunk) {
    parsed.blobs.emplace_back();
    return split_message(chunk, pb::Chunk::kBlobFieldNumber, *parsed.request.add_chunks(),
                         set_blob);
  };
  if (!split_message(bytes, pb::AppendRequest::kChunksFieldNumber, parsed.request, add_chunk))
    return std::nullopt;
  return parsed;
}

}  // namespace cuckoo::store
