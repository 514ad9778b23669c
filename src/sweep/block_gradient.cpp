// Takes a beat's gradient into the registers. A scatter-add leaves zeros in the ghosts, so the
// owned cells then have all of a padded vector's parity.
#include "base/two_sum.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {

Routine Block::put_gradient(InTransit& gradient, bool adds) {
  for (auto& entry : gradient.padded) {
    co_await ghosts_->scatter_add(entry.first, entry.second, &gradient.parity);
    gradient.parity ^= put(model::gradient_name(entry.first), cells_->unpad(entry.second), adds);
  }
  model::check_parity("padded vectors", gradient.parity);
}

Routine Block::put_wide_gradient(InTransit& gradient, bool adds) {
  Fields remainders;
  for (const auto& entry : gradient.padded) remainders[entry.first].resize(info_.padded);
  gradient.parity ^= stepper_->fold(remainders);  // It kept what its last fold rounded away.
  for (auto& entry : gradient.padded) {
    const std::string name = model::gradient_name(entry.first);
    const std::string of_remainder = remainder_name(name);
    Values& remainder = remainders.at(entry.first);
    co_await ghosts_->scatter_add(name, entry.second, &gradient.parity, remainder.data());
    co_await ghosts_->scatter_add(of_remainder, remainder, &gradient.parity);
    const auto take = [&](const std::string& into, const Values& padded) {
      Values owned = cells_->unpad(padded);
      gradient.parity ^=
          adds ? add_widely(name, std::move(owned)) : put(into, std::move(owned), false);
    };
    take(name, entry.second);
    take(of_remainder, remainder);
  }
  model::check_parity("padded vectors", gradient.parity);
}

Parity Block::add_widely(const std::string& name, Values values) {
  const Parity given = parity_of_values(values);
  const Values& sums = get(name);
  Values remainders = get(remainder_name(name));
  for (std::size_t i = 0; i < values.size(); ++i) {
    add_keeping_error(values[i], remainders[i], sums[i]);
    add_keeping_error(values[i], remainders[i], std::exchange(remainders[i], 0));
  }
  put(name, std::move(values), false);
  put(remainder_name(name), std::move(remainders), false);
  return given;
}

}  // namespace adhex::sweep
