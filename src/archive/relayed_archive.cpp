#include "archive/relayed_archive.hpp"

#include <list>

namespace adhex::archive {
namespace {

class RelayedArchive final : public Archive {
 public:
  RelayedArchive(Couriers& couriers, Place place) : couriers_(couriers), place_(std::move(place)) {}

  void put(const std::string& name, std::vector<Bytes> parts, Done done) override {
    send(Put{name, std::move(parts)}, [done](const ErrandResult& result) { done(result.error); });
  }

  void get(const std::string& name, Range range, Got done) override {
    send(Get{name, range.first, range.size},
         [done](const ErrandResult& result) { done(result.bytes, result.error); });
  }

  void list(Listed done) override {
    send(List(), [done](const ErrandResult& result) { done(result.names, result.error); });
  }

  void remove(std::vector<std::string> names, Done done) override {
    send(Remove{std::move(names)}, [done](const ErrandResult& result) { done(result.error); });
  }

 private:
  void send(const Request& request, std::function<void(const ErrandResult&)> done) {
    const auto errand = errands_.emplace(errands_.end());
    const auto ended = [this, errand, done = std::move(done)](const Couriers::Results& results,
                                                              const auto& error) {
      errands_.erase(errand);
      error ? done({error}) : done(results.begin()->second);
    };
    *errand = couriers_.send(place_, request, ended);
  }

  Couriers& couriers_;
  Place place_;
  std::list<std::shared_ptr<void>> errands_;
};

}  // namespace

std::unique_ptr<Archive> open_through(Couriers& couriers, Place place) {
  return std::make_unique<RelayedArchive>(couriers, std::move(place));
}

}  // namespace adhex::archive
