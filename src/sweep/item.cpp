#include "sweep/item.hpp"

#include <array>
#include <charconv>

namespace adhex::sweep {
namespace {

enum class Suffix : std::uint8_t { none, number, name, name_and_number, two_numbers };
struct Form {
  std::string_view stem;
  Suffix suffix;
  Item::Lifetime lifetime;
};
/// In the order of Item::Kind.
constexpr std::array forms{Form{"state.", Suffix::number, Item::Lifetime::checkpoint},
                           Form{"chunk.", Suffix::number, Item::Lifetime::pass},
                           Form{"samples", Suffix::none, Item::Lifetime::pass},
                           Form{"adjoint", Suffix::none, Item::Lifetime::pass},
                           Form{"activation_", Suffix::number, Item::Lifetime::evaluation},
                           Form{"traces_", Suffix::number, Item::Lifetime::evaluation},
                           Form{"signals_", Suffix::number, Item::Lifetime::evaluation},
                           Form{"repolarisation_", Suffix::number, Item::Lifetime::evaluation},
                           Form{"final_", Suffix::name_and_number, Item::Lifetime::evaluation},
                           Form{"voltage_", Suffix::two_numbers, Item::Lifetime::evaluation},
                           Form{"pull_", Suffix::number, Item::Lifetime::evaluation},
                           Form{"grad_", Suffix::name, Item::Lifetime::beat},
                           Form{"remainder.", Suffix::name, Item::Lifetime::beat},
                           Form{"coarse.", Suffix::name, Item::Lifetime::kept},
                           Form{"", Suffix::name, Item::Lifetime::kept}};
static_assert(forms.size() == static_cast<std::size_t>(Item::Kind::other) + 1);

bool is_whole_number(std::string_view text) {
  return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

/// Whether `rest` is a suffix that is kept as text.
bool is_text_of(Suffix suffix, std::string_view rest) {
  if (suffix <= Suffix::name) return suffix == Suffix::name;
  const std::size_t last = rest.rfind('_');
  return last != std::string_view::npos && is_whole_number(rest.substr(last + 1)) &&
         (suffix == Suffix::name_and_number || is_whole_number(rest.substr(0, last)));
}

}  // namespace

/// The last form takes any name.
Item Item::named(std::string_view name) {
  for (std::size_t kind = 0;; ++kind) {
    const auto [stem, suffix, serves] = forms[kind];
    if (!name.starts_with(stem)) continue;
    const std::string_view rest = name.substr(stem.size());
    Item item{static_cast<Kind>(kind)};
    if (is_text_of(suffix, rest)) item.of = rest;
    if (suffix > Suffix::name && item.of.empty()) continue;
    if (suffix == Suffix::number) std::from_chars(rest.begin(), rest.end(), item.number);
    if (item.name() == name) return item;
  }
}

std::string Item::name() const {
  const auto [stem, suffix, serves] = forms[static_cast<std::size_t>(kind)];
  return std::string(stem) + (suffix == Suffix::number ? std::to_string(number) : of);
}

Item::Lifetime Item::lifetime() const { return forms[static_cast<std::size_t>(kind)].lifetime; }

}  // namespace adhex::sweep
