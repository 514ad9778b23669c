#include "os/task_queues.hpp"

#include <algorithm>

namespace adhex::os {

void TaskQueues::push(Task&& task) {
  Queue& queue = task.thread ? queues_.at(*task.thread) : queues_.back();
  const std::lock_guard lock(queue.mutex);
  queue.heap.push_back({task.rank, queue.arrivals++, std::move(task)});
  std::push_heap(queue.heap.begin(), queue.heap.end());
  queue.size = queue.heap.size();
}

std::optional<Task> TaskQueues::Queue::pop() {
  if (size == 0) return std::nullopt;
  const std::lock_guard lock(mutex);
  if (heap.empty()) return std::nullopt;
  std::pop_heap(heap.begin(), heap.end());
  std::optional<Task> task = std::move(heap.back().task);
  heap.pop_back();
  size = heap.size();
  return task;
}

std::optional<Task> TaskQueues::pop(int thread) {
  if (auto task = queues_.back().pop()) return task;
  if (auto task = queues_[thread].pop()) return task;
  const auto length = [](const Queue& queue) { return queue.size.load(); };
  return std::ranges::max_element(queues_, {}, length)->pop();
}

bool TaskQueues::empty() const {
  return std::ranges::all_of(queues_, [](const Queue& queue) { return queue.size == 0; });
}

}  // namespace adhex::os
