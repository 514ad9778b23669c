#include "model/numbers/built_tables.hpp"

#include <mutex>

namespace adhex::model {

std::uint64_t repair(const BuiltTables& tables) {
  static std::mutex mutex;
  static std::uint64_t repairs = 0;
  for (const BuiltTable* table = tables; table != nullptr; table = table->next) {
    const std::span bytes(static_cast<const std::byte*>(table->bytes), table->size);
    if (parity_of(bytes) == table->parity) continue;
    const std::scoped_lock lock(mutex);
    table->build_again();
    table->parity = parity_of(bytes);  // The flip may have been here.
    ++repairs;
  }
  const std::scoped_lock lock(mutex);
  return repairs;
}

}  // namespace adhex::model
