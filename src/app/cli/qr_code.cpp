#include "app/cli/qr_code.h"

#include <qrencode.h>

#include <array>
#include <memory>

#include "platform/files.h"

namespace cuckoo::cli {

Result<std::string> format_qr_code(const std::string& text, bool uses_color) {
  constexpr int kMarginModules = 2;
  // By whether the upper module is dark, plus 2 if the lower one is.
  constexpr std::array kBlocks = {"█", "▄", "▀", " "};
  const std::unique_ptr<QRcode, decltype(&QRcode_free)> code(
      QRcode_encodeString8bit(text.c_str(), 0, QR_ECLEVEL_L), QRcode_free);
  if (!code) return platform::make_errno_error("encode the link as a QR code");
  const auto is_dark = [&](int row, int column) {
    return std::min(row, column) >= 0 && std::max(row, column) < code->width &&
           (code->data[row * code->width + column] & 1) != 0;
  };
  std::string lines;
  for (int row = -kMarginModules; row < code->width + kMarginModules; row += 2) {
    if (uses_color) lines += "\033[97;40m";
    for (int column = -kMarginModules; column < code->width + kMarginModules; ++column)
      lines += kBlocks.at((is_dark(row, column) ? 1 : 0) + (is_dark(row + 1, column) ? 2 : 0));
    lines += uses_color ? "\033[0m\n" : "\n";
  }
  return lines;
}

}  // namespace cuckoo::cli
