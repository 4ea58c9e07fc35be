// Links: cuckoo_config

#include "app/config/node_config.h"
#include "base/bytes.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  for (const config::Role role : {config::Role::kMixer, config::Role::kCoordinator}) {
    config::NodeConfig config(role);
    std::ignore =
        parse_settings(as_string_view({data, size}), "node.toml", bind_node_settings(config));
  }
  return 0;
}
