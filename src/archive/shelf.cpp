#include "archive/shelf.hpp"

#include "protocol/work_meter.hpp"

namespace adhex::archive {

void Shelf::list(Listed listed, Failed failed) {
  archive->list([this, listed = std::move(listed), failed = std::move(failed)](
                    const std::vector<std::string>& names, const auto& error) {
    count_work(names.size() * std::chrono::microseconds(2));
    error ? failed(*error) : listed(Catalogue(names, unsound));
  });
}

}  // namespace adhex::archive
