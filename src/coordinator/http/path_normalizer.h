#pragma once

#include "base/http/http.h"

namespace cuckoo::coordinator {

/// Accepts the extra slashes that come from joining URLs: several at the start of a path, and one
/// at the end of an API path. A page's path is redirected, because its links are relative.
http::Handler add_path_normalization(http::Handler handler);

}  // namespace cuckoo::coordinator
