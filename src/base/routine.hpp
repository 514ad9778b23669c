// Coroutines, so that logic that waits for the world reads from top to bottom. A Routine waits only
// at a Port, whose owner answers the request and resumes it. Nothing in a Routine's frame is ever
// saved: a resumed job starts new ones from explicit state.
#pragma once

#include <coroutine>
#include <exception>
#include <utility>

namespace adhex {

/// Starts when it is awaited or given to Port::start(). Results go through reference arguments.
class [[nodiscard]] Routine {
 public:
  struct promise_type {
    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr failure;

    struct ReturnToCaller : std::suspend_always {
      static std::coroutine_handle<> await_suspend(
          std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };
    Routine get_return_object() { return Routine(Handle::from_promise(*this)); }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static ReturnToCaller final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { failure = std::current_exception(); }
  };
  using Handle = std::coroutine_handle<promise_type>;

  Routine() = default;
  Routine(Routine&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Routine& operator=(Routine&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Routine() {
    if (handle_) handle_.destroy();
  }

  static bool await_ready() { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  void await_resume() const {
    if (handle_.promise().failure) std::rethrow_exception(handle_.promise().failure);
  }

 private:
  template <class Request>
  friend class Port;
  explicit Routine(Handle handle) : handle_(handle) {}

  Handle handle_;
};

/// Runs one Routine at a time. A Request points to data in the asking frame, where the owner
/// leaves its answer.
template <class Request>
class Port {
 public:
  auto ask(Request request) {
    struct Wait : std::suspend_always {
      Port* port;
      void await_suspend(std::coroutine_handle<> asker) const { port->waiting_ = asker; }
    };
    request_ = request;
    return Wait{{}, this};
  }

  /// Where a routine waits, and for what.
  struct Bookmark {
    std::coroutine_handle<> asker;
    Request request{};
  };
  Bookmark bookmark() const { return {waiting_, request_}; }

  /// Awaits a routine whose first caller was abandoned. It asks again what it asked at `bookmark`.
  auto rejoin(Routine& routine, Bookmark bookmark) {
    struct Rejoin : std::suspend_always {
      Routine* routine;
      void await_suspend(std::coroutine_handle<> caller) const { routine->await_suspend(caller); }
      void await_resume() const { routine->await_resume(); }
    };
    waiting_ = bookmark.asker;
    request_ = bookmark.request;
    return Rejoin{{}, &routine};
  }

  /// Abandons any routine that was running. The new one starts at the next resume().
  void start(Routine routine) {
    routine_ = std::move(routine);
    waiting_ = routine_.handle_;
  }

  /// Runs to the next request, or returns null at the end. Throws what the routine threw.
  const Request* resume() {
    waiting_.resume();
    if (!routine_.handle_.done()) return &request_;
    routine_.await_resume();
    return nullptr;
  }

 private:
  Routine routine_;
  std::coroutine_handle<> waiting_;
  Request request_{};
};

}  // namespace adhex
