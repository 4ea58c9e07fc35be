#include "coordinator/http/path_normalizer.h"

#include <algorithm>
#include <map>

namespace cuckoo::coordinator {

http::Handler add_path_normalization(http::Handler handler) {
  // Relative, so that they keep a proxy's path prefix.
  static const std::map<std::string, std::string> kLocations = {{"/console", "./"},
                                                                {"/console/", "../"},
                                                                {"/console/index.html", "../"},
                                                                {"/share/", "../share"}};
  return [handler = std::move(handler)](http::Request request) {
    const size_t query_index = std::min(request.target.find('?'), request.target.size());
    std::string path = request.target.substr(0, query_index);
    const std::string query = request.target.substr(query_index);
    if (path.starts_with("//"))
      path.erase(0, std::min(path.find_first_not_of('/'), path.size()) - 1);
    const auto location = kLocations.find(path);
    if (location != kLocations.end() && (request.method == "GET" || request.method == "HEAD")) {
      return make_ready_future(
          http::Response{.status = 308, .headers = {{"location", location->second + query}}});
    }
    // In a deletion, the slash can precede an empty id, and the shorter path would delete more.
    if (path.starts_with("/v1/") && path.ends_with('/') && request.method != "DELETE")
      path.pop_back();
    request.target = path + query;
    return handler(std::move(request));
  };
}

}  // namespace cuckoo::coordinator
