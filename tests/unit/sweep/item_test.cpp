#include "sweep/item.hpp"

#include <gtest/gtest.h>

#include "fit/registers.hpp"
#include "model/problem.hpp"

namespace adhex::sweep {
namespace {

using Kind = Item::Kind;

TEST(Item, ItsStoredNameGivesItBack) {
  const std::vector<std::pair<std::string, Item>> items{
      {"state.128", {Kind::state, 128}},
      {"chunk.0", {Kind::chunk, 0}},
      {samples_item, {Kind::samples}},
      {adjoint_item, {Kind::adjoint}},
      {model::activation_name(12), {Kind::times, 12}},
      {model::traces_name(3), {Kind::traces, 3}},
      {model::gradient_name("sigma_l"), {Kind::gradient, 0, "sigma_l"}},
      {"remainder.grad_speed", {Kind::remainder, 0, "grad_speed"}},
      {fit::coarse_prefix + "grad_chi", {Kind::coarse, 0, "grad_chi"}}};
  for (const auto& [name, item] : items) {
    EXPECT_EQ(Item::named(name), item) << name;
    EXPECT_EQ(item.name(), name);
  }
}

TEST(Item, ANameThatOnlyBeginsLikeAnotherKindsIsARegisters) {
  for (const char* name : {"", "state.", "state.x", "state.07", "chunk.3x", "samples_rate",
                           "activation_energy", "state.99999999999", "value.state.3"}) {
    EXPECT_EQ(Item::named(name), (Item{Kind::other, 0, name})) << name;
  }
}

}  // namespace
}  // namespace adhex::sweep
