#pragma once

#include <pugixml.hpp>
#include <string_view>

#include "base/result.h"

namespace cuckoo::objects {

/// Fails with kConflict if a rule of `configuration`, an S3 LifecycleConfiguration, can delete an
/// object without tags under `key_prefix`, or make it unreadable.
Status check_lifecycle_rules(pugi::xml_node configuration, std::string_view key_prefix);

}  // namespace cuckoo::objects
