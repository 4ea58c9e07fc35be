#include "platform/browser/reloading_tls_context.h"

#include <openssl/ssl.h>

#include <condition_variable>
#include <functional>

#include "base/log.h"

namespace cuckoo::platform {

Result<std::unique_ptr<ReloadingTlsContext>> ReloadingTlsContext::create(const TlsFiles& files,
                                                                         Duration reload_interval) {
  const Result<TlsContext> context = create_server_tls_context(files);
  if (!context) return context.error();
  auto self = std::make_unique<ReloadingTlsContext>();
  self->listening_context_ = self->current_context_ = *context;
  const auto select_context = [](SSL* connection, int* /*alert*/, void* argument) {
    auto& owner = *static_cast<ReloadingTlsContext*>(argument);
    const std::lock_guard lock(owner.mutex_);
    return SSL_set_SSL_CTX(connection, owner.current_context_.get()) != nullptr
               ? SSL_CLIENT_HELLO_SUCCESS
               : SSL_CLIENT_HELLO_ERROR;
  };
  SSL_CTX_set_client_hello_cb(context->get(), select_context, self.get());
  self->thread_ = std::jthread(std::bind_front(&ReloadingTlsContext::reload_files, self.get()),
                               files, reload_interval);
  return self;
}

void ReloadingTlsContext::reload_files(const std::stop_token& stop_token, const TlsFiles& files,
                                       Duration interval) {
  std::condition_variable_any stop_signal;
  std::unique_lock lock(mutex_);
  while (!stop_signal.wait_for(lock, stop_token, interval,
                               [&] { return stop_token.stop_requested(); })) {
    lock.unlock();
    const Result<TlsContext> context = create_server_tls_context(files);
    if (!context) log_warning("keeping the previous certificate: {}", context.error().message);
    lock.lock();
    if (context) current_context_ = *context;
  }
}

}  // namespace cuckoo::platform
