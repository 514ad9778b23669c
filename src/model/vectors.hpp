// The choice among the instruction sets that kernels are compiled for. It changes no bit.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace adhex::model {

enum class Vectors : std::uint8_t { portable, avx2, avx512 };
inline constexpr std::array<std::string_view, 3> vectors_names{"portable", "avx2", "avx512"};

/// The widest that this processor has, and no wider than the variable ADHEX_VECTORS names.
Vectors usable_vectors();

}  // namespace adhex::model
