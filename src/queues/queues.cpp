#include "queues/queues.hpp"

#include <algorithm>

#include "protocol/limits.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::queues {

bool may_use(const User& user, std::string_view queue) {
  const std::string_view owners = queue.substr(0, queue.find('/'));
  count_work(std::chrono::nanoseconds(200));
  return user.is_operator || owners == "shared" ||
         fmt::format("+{}+", owners).find('+' + user.name + '+') != std::string::npos;
}

std::string resolve_queue(const User& user, const std::string& asked) {
  std::string queue = asked.empty() || asked.front() == '/' ? user.name + asked : asked;
  if (queue.size() > limits::name_length) {
    bad_input("the queue's name has {} bytes, and the limit is {}", queue.size(),
              limits::name_length);
  }
  if (std::ranges::any_of(queue, [](unsigned char c) { return c < ' ' || c == 0x7f; })) {
    bad_input("a queue's name can't hold control characters");
  }
  if (!may_use(user, queue)) {
    bad_input(
        "the queue '{0}' is not {1}'s; use '{1}/NAME' for one of your own, '{1}+OTHER' to "
        "share one with another user, or 'shared/NAME' to share one with all",
        queue, user.name);
  }
  return queue;
}

}  // namespace adhex::queues
