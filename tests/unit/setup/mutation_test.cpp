// Damaged input is read or refused as bad input. It never crashes, hangs or reads out of bounds,
// which the sanitizers would see.
#include <random>

#include "formats/arrays/readers.hpp"
#include "formats/inputs/volume.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

std::string mutated(std::string text, std::mt19937& random) {
  static const std::vector<std::string> words{
      ",",      ";",   "\n",    "\r",   "\"",  "'",   " ", "\t",
      "#",      "(",   ")",     "[",    "]",   "-",   "0", "9",
      ".",      "e9",  "e-300", "e308", "nan", "inf", "x", "99999999999999999999",
      ",,,,\n", "\xff"};
  for (unsigned edits = 1 + random() % 3; edits > 0 && !text.empty(); --edits) {
    const std::size_t at = random() % text.size();
    switch (random() % 8) {
      case 0:
        text.resize(at);
        break;
      case 1:
        text[at] = static_cast<char>(random());
        break;
      case 2:
        text.erase(at, 1 + random() % 6);
        break;
      case 3:
        text.insert(at, text.substr(random() % text.size(), 12));
        break;
      default:
        text.replace(at, random() % 2, words[random() % words.size()]);
    }
  }
  return text;
}

template <class Read>
void read_or_refuse(const std::string& clean, int trials, Read read) {
  read(clean);
  std::mt19937 random(7);
  int refused = 0;
  for (int trial = 0; trial < trials; ++trial) {
    const std::string text = mutated(clean, random);
    try {
      read(text);
    } catch (const Failure& failure) {
      ASSERT_EQ(failure.kind(), FailureKind::bad_input) << failure.what() << '\n' << text;
      ++refused;
    }
  }
  EXPECT_GT(refused, trials / 100);
  EXPECT_LT(refused, trials - trials / 100);
}

void read_all(const Array& array) {
  const auto shape = Volume::own_shape(array, 1);
  const auto volume = shape ? Volume::of(std::make_shared<Array>(array), *shape, 1) : std::nullopt;
  if (!volume) return;
  Values values(volume->box().size());
  volume->read(volume->box(), volume->box(), values.data());
}

TEST(Mutation, Npy) {
  const std::string header = "{'descr': '>f4', 'fortran_order': True, 'shape': (2, 3, 2), }\n";
  const std::string clean = std::string("\x93NUMPY\1\0", 8) + static_cast<char>(header.size()) +
                            '\0' + header + std::string(48, '?');
  read_or_refuse(clean, 20'000,
                 [](const std::string& text) { read_all(parse_npy(Bytes::copy(text))); });
}

TEST(Mutation, Tables) {
  for (const char* clean :
       {"Map 3\nlabel;X (um);y;z;LAT\n\"A;1\";1,5;2;3;4\nB;1;2;3;#N/A\n",
        ",0,1,2\n0,1.5,,3\n1,4,5,6\n2,7,NaN,9\n", "# t\n1 2\n3  4\n", "1,2,\n,,\n3,4,\n",
        "x y z time (us) beat\nmm mm mm us -\n1 2 3 4 a\n", "v [mV]\n1\n2\n\n#REF!\n3.25"}) {
    read_or_refuse(clean, 5'000, [](const std::string& text) { read_all(parse_csv(text)); });
  }
}

TEST(Mutation, JobFiles) {
  const Affine affine{{{0.5, 0, 0, 0}, {0, 0.5, 0, 0}, {0, 0, 0.5, 0}}};
  const Memory arrays{{"m", array_of({6, 5, 4}, [](Index) { return 1; })},
                      {"s", with_affine(array_of({4, 3, 3}, [](Index) { return 0.2; }), affine)},
                      {"e", array_from({1, 1, 1, 5}, {1, 4})}};
  const std::string clean = R"(kind = "fit"
grid = { mask = "m", spacing = 0.25, origin = [0.01, 0.01, 0.01], blocks = [2, 1, 1] }
time = { duration = 10.00001, round_steps = 2 }
tissue = { sigma_l = "s", sigma_t = 0.100001, fibres = [1.0001, 0.0001, 0.0001] }
fit = { parameters = ["scale"], bounds = { sigma_l = [0.010001, 0.400001] }, regions = "m" }
beat = [{ observed = "e", stimulus = { center = [0.0001, 0.0001, 0.0001], radius = 1.0001, start = 0.0001, duration = 2.0001, amplitude = 1 } }]
)";
  read_or_refuse(clean, 10'000, [&](const std::string& text) {
    prepare(parse_job(text, Syntax::toml, {.memory = arrays}), nullptr, 1);
  });
}

}  // namespace
}  // namespace adhex::setup::testing
