# This module replaces zstd-jni and sqlite-jdbc.
-dontwarn com.github.luben.zstd.**
-dontwarn org.sqlite.**

# The native code of zstd-kmp finds these classes and their fields by name.
-keep class com.squareup.zstd.** { *; }
