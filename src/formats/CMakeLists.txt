find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
find_package(PNG REQUIRED)
pkg_check_modules(file_formats REQUIRED IMPORTED_TARGET GLOBAL tomlplusplus hdf5 matio libzip)
# libnifti2 and libcsv install no pkg-config files.
find_path(NIFTI_INCLUDE nifti2_io.h PATH_SUFFIXES nifti REQUIRED)
find_library(NIFTI_LIBRARY nifti2 REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

adhex_layer(formats adhex_archive adhex_kriging adhex_timeline nlohmann_json::nlohmann_json PkgConfig::file_formats ZLIB::ZLIB
            PNG::PNG ${NIFTI_LIBRARY} ${CSV_LIBRARY} Threads::Threads)
target_compile_definitions(adhex_formats PRIVATE ZLIB_CONST)
target_include_directories(adhex_formats SYSTEM PRIVATE ${NIFTI_INCLUDE})

file(READ report/player.js player_script)
file(READ report/viewer.js viewer_script)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS report/player.js report/viewer.js)
configure_file(report/viewer_script.hpp.in formats/viewer_script.hpp @ONLY)
target_include_directories(adhex_formats PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
