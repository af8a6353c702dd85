/** A cluster's certificates as every party reads them, and the roles that they prove. Needs only the JDK. */
package io.streamlift.protocol.tls;
