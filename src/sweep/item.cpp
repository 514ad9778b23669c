#include "sweep/item.hpp"

#include <array>
#include <charconv>

namespace adhex::sweep {
namespace {

enum class Suffix : std::uint8_t { none, number, name };
struct Form {
  std::string_view stem;
  Suffix suffix;
};
/// In the order of Item::Kind.
constexpr std::array<Form, 10> forms{{{"state.", Suffix::number},
                                      {"chunk.", Suffix::number},
                                      {"samples", Suffix::none},
                                      {"adjoint", Suffix::none},
                                      {"activation_", Suffix::number},
                                      {"traces_", Suffix::number},
                                      {"signals_", Suffix::number},
                                      {"grad_", Suffix::name},
                                      {"coarse.", Suffix::name},
                                      {"", Suffix::name}}};

}  // namespace

/// The last form takes any name.
Item Item::named(std::string_view name) {
  for (std::size_t kind = 0;; ++kind) {
    const auto [stem, suffix] = forms[kind];
    if (!name.starts_with(stem)) continue;
    const std::string_view rest = name.substr(stem.size());
    Item item{static_cast<Kind>(kind)};
    if (suffix == Suffix::name) item.of = rest;
    if (suffix == Suffix::number) std::from_chars(rest.begin(), rest.end(), item.number);
    if (item.name() == name) return item;
  }
}

std::string Item::name() const {
  const auto [stem, suffix] = forms[static_cast<std::size_t>(kind)];
  return std::string(stem) + (suffix == Suffix::number ? std::to_string(number) : of);
}

}  // namespace adhex::sweep
