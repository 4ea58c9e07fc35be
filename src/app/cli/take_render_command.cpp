#include <CLI/CLI.hpp>

#include "app/cli/api_connection.h"
#include "coordinator/export/export.h"
#include "platform/files.h"
#include "protocol/api/target.h"

namespace cuckoo::cli {
namespace {

constexpr uint64_t kRangeBytes = 4 << 20;

struct RenderArguments {
  std::filesystem::path output_path;
  std::string format;
  bool overwrites = false;
};

/// Reads it in ranges of one ETag, so that each can come from another coordinator.
Status download_rendition(const ApiConnection& connection, TakeId take_id,
                          const std::string& format, exporting::OutputFile& file) {
  std::string etag;
  for (uint64_t offset = 0, size = 1; offset < size; offset += kRangeBytes) {
    const Promise<Result<http::Response>> reply;
    // The default action of a signal would leave the temporary file.
    connection.loop.set_termination_handler([reply](int) {
      reply.resolve(Error{ErrorCode::kUnavailable, "a signal interrupted the download"});
    });
    connection.client.read_rendition(take_id, format, offset, kRangeBytes, etag)
        .then([reply](Result<http::Response> response) { reply.resolve(std::move(response)); });
    Result<http::Response> part = connection.loop.run_until_ready(reply.get_future());
    if (!part) return part.error();
    const std::string range = part->headers["content-range"];
    // A FLAC file that is still being rendered has no size yet, and goes on past this range.
    const auto file_size = range.ends_with("/*")
                               ? UINT64_MAX
                               : api::parse_number<uint64_t>(range.substr(range.find('/') + 1));
    if (!file_size) return Error{ErrorCode::kInternal, "the response has no Content-Range"};
    size = *file_size;
    etag = part->headers["etag"];
    if (Status status = file.append_bytes(part->body); !status) return status;
  }
  return file.sync_content();
}

Status run_take_render(const ApiConnection& connection, TakeId take_id,
                       const RenderArguments& arguments) {
  const std::filesystem::path& path = arguments.output_path;
  std::string format = arguments.format;
  if (format.empty()) format = path.has_extension() ? path.extension().string().substr(1) : "m4a";
  if (std::error_code error; exists(path, error) && !is_regular_file(symlink_status(path, error)))
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("--output {} is not a regular file", path.native())};
  Status status = exporting::check_output_file(path, arguments.overwrites);
  if (!status) return status;
  const Result<api::Take> take = wait_until_take_finished(connection, take_id, 0);
  if (!take) return take.error();
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  const auto file = exporting::OutputFile::create_in(directory);
  if (!file) return file.error();
  status = download_rendition(connection, take_id, format, **file);
  if (status) status = (*file)->publish_as(path);
  if (status) status = platform::sync_path(directory);
  if (!status) return status;

  api::TakeExport result;
  result.set_take_id(take->take_id());
  result.add_files(path.string());
  return connection.print_reply(
      make_ready_future<Result<api::TakeExport>>(result),
      [](const api::TakeExport& body) { fmt::print("{}\n", body.files(0)); });
}

}  // namespace

void register_take_render_command(CLI::App& take_command, Context& context) {
  const auto arguments = std::make_shared<RenderArguments>();
  CLI::App& command = add_take_id_command(
      take_command, context, "render",
      "Write the finished performance: balanced voices over the song, in stereo",
      [arguments](const ApiConnection& connection, TakeId take_id) {
        return run_take_render(connection, take_id, *arguments);
      });
  command.add_option("--output", arguments->output_path, "Such as song.m4a")
      ->required()
      ->type_name("FILE");
  command.add_option("--format", arguments->format, "Default: the extension of --output")
      ->check(CLI::IsMember({"m4a", "mp3", "opus", "flac", "wav"}));
  command.add_flag("--overwrite", arguments->overwrites, "Replace an existing file");
}

}  // namespace cuckoo::cli
