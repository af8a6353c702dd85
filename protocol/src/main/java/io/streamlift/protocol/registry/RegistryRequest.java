package io.streamlift.protocol.registry;

/** Anything the registry can be asked. */
public sealed interface RegistryRequest permits NodeRequest, AdminRequest {}
